package jigsaw.cli.io;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import java.util.Locale;
import java.util.stream.Stream;
import jigsaw.files.text.Json;
import tools.jackson.databind.node.ObjectNode;

/** The documented lines of {@code --log-json}. Logback's own JSON has other field names. */
final class JsonLogLayout extends LayoutBase<ILoggingEvent> {
  @Override
  public String doLayout(ILoggingEvent event) {
    ObjectNode line =
        Json.MAPPER
            .createObjectNode()
            .put("time", event.getInstant().toString())
            .put("level", event.getLevel().toString().toLowerCase(Locale.ROOT))
            .put("logger", event.getLoggerName())
            .put("thread", event.getThreadName())
            .put("message", event.getFormattedMessage())
            .put("event", event.getMessage());
    if (event.getArgumentArray() != null) {
      Stream.of(event.getArgumentArray())
          .map(String::valueOf)
          .forEach(line.putArray("values")::add);
    }
    if (event.getThrowableProxy() != null) {
      line.put("error", ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
    return line + "\n";
  }
}
