package jigsaw.cli.io;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.util.CachingDateFormatter;
import org.jspecify.annotations.Nullable;

/** Log lines for people. A {@code PatternLayout} would add a quarter of a second to the start. */
final class TextLogLayout extends LayoutBase<ILoggingEvent> {
  private final @Nullable CachingDateFormatter times;

  TextLogLayout(boolean withTimeAndThread) {
    times = withTimeAndThread ? new CachingDateFormatter("yyyy-MM-dd'T'HH:mm:ss.SSSXXX") : null;
  }

  @Override
  public String doLayout(ILoggingEvent event) {
    StringBuilder line = new StringBuilder();
    if (times != null) {
      line.append(times.format(event.getTimeStamp()));
      line.append(" [").append(event.getThreadName()).append("] ");
    }
    String logger = event.getLoggerName();
    line.append(event.getLevel()).append(' ').append(logger.substring(logger.lastIndexOf('.') + 1));
    line.append(" - ").append(event.getFormattedMessage()).append('\n');
    IThrowableProxy failure = event.getThrowableProxy();
    return line.append(failure == null ? "" : ThrowableProxyUtil.asString(failure)).toString();
  }
}
