package jigsaw.net.link;

import io.netty.handler.ssl.NotSslRecordException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs bad input in one line, and few enough lines that garbage cannot fill the disk. */
final class BadInputLog {
  private static final Logger LOG = LoggerFactory.getLogger(BadInputLog.class);
  private static final int MAX_LINES_PER_SECOND = 10;
  private static final int MAX_CAUSE_CHARS = 200;

  private static long second;
  private static int linesThisSecond;
  private static long skipped;

  private BadInputLog() {}

  static void log(String what, Throwable cause) {
    log(
        what,
        cause instanceof NotSslRecordException
            ? "it does not speak TLS"
            : Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
  }

  static synchronized void log(String what, String cause) {
    long now = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    if (now != second) {
      second = now;
      linesThisSecond = 0;
    }
    if (++linesThisSecond > MAX_LINES_PER_SECOND) {
      skipped++;
      return;
    }
    String printable =
        cause.substring(0, Math.min(cause.length(), MAX_CAUSE_CHARS)).replaceAll("\\p{Cntrl}", "?");
    LOG.warn("{}: {}{}", what, printable, skipped == 0 ? "" : " (and " + skipped + " not shown)");
    skipped = 0;
  }
}
