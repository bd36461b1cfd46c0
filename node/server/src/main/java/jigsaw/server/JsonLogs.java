package jigsaw.server;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.files.text.Json;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;
import tools.jackson.databind.node.ObjectNode;

/** Logs one JSON object a line to standard error. Libraries are heard from warnings up. */
public final class JsonLogs implements SLF4JServiceProvider {
  /** Has an effect only before the process makes its first logger. */
  public static void select() {
    System.setProperty("slf4j.provider", JsonLogs.class.getName());
    System.setProperty("slf4j.internal.verbosity", "WARN");
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return name -> new Lines(name, line -> System.err.println(line));
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {}

  static final class Lines extends LegacyAbstractLogger {
    private final transient Consumer<String> out;

    Lines(String name, Consumer<String> out) {
      this.name = name;
      this.out = out;
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level,
        @Nullable Marker marker,
        String template,
        Object @Nullable [] arguments,
        @Nullable Throwable failure) {
      ObjectNode line = Json.MAPPER.createObjectNode().put("time", Instant.now().toString());
      line.put("level", Json.word(level)).put("logger", name);
      line.put("thread", Thread.currentThread().getName());
      line.put("message", MessageFormatter.basicArrayFormat(template, arguments));
      line.put("event", template);
      if (arguments != null) {
        Stream.of(arguments).map(String::valueOf).forEach(line.putArray("values")::add);
      }
      if (failure != null) {
        StringWriter trace = new StringWriter();
        failure.printStackTrace(new PrintWriter(trace));
        line.put("error", trace.toString());
      }
      out.accept(line.toString());
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      return false;
    }

    @Override
    public boolean isInfoEnabled() {
      return name.startsWith("jigsaw.");
    }

    @Override
    public boolean isWarnEnabled() {
      return true;
    }

    @Override
    public boolean isErrorEnabled() {
      return true;
    }
  }
}
