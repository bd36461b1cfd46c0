package jigsaw.cli.io;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.Layout;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import java.nio.charset.StandardCharsets;

/**
 * Sends logs to standard error; those of libraries from warnings up. Logback finds this as a
 * service. It is code because parsing a configuration file would slow the start of every command.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  /** The system property that chooses the format. Set it before the first logger is made. */
  public static final String FORMAT = "jigsaw.logFormat";

  public static final String TIMED = "timed";
  public static final String JSON = "json";

  @Override
  public ExecutionStatus configure(LoggerContext logs) {
    String format = System.getProperty(FORMAT, "");
    Layout<ILoggingEvent> layout =
        format.equals(JSON) ? new JsonLogLayout() : new TextLogLayout(format.equals(TIMED));
    layout.setContext(logs);
    layout.start();
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setLayout(layout);
    encoder.setCharset(StandardCharsets.UTF_8);
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(logs);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.addFilter(
        new Filter<>() {
          @Override
          public FilterReply decide(ILoggingEvent event) {
            return MutedThreads.includeCurrent() ? FilterReply.DENY : FilterReply.NEUTRAL;
          }
        });
    appender.start();

    Logger root = logs.getLogger(Logger.ROOT_LOGGER_NAME);
    root.setLevel(Level.WARN);
    root.addAppender(appender);
    logs.getLogger("jigsaw").setLevel(Level.INFO);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }
}
