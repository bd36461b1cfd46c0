package jigsaw.cli.io;

import java.util.function.LongSupplier;
import jigsaw.client.ClusterClient;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Times;

/** A time that an operator gives. {@code now} and {@code -1h} go by the cluster's time. */
public final class TimeOption {
  public static final String FORMS =
      "RFC 3339, epoch milliseconds, now, or a distance such as -1h.";

  private TimeOption() {}

  public static long parse(String option, String text, LongSupplier clockMs) {
    try {
      return Times.parse(text, clockMs);
    } catch (IllegalArgumentException e) {
      throw new InputException(option, 0, String.valueOf(e.getMessage()));
    }
  }

  /** Whether the same text means another time later. */
  public static boolean isRelative(String text) {
    return text.strip().matches("(?i)now|[+-].*");
  }

  public static long parse(String option, String text, ClusterClient cluster, long ifAbsentMs) {
    return text.isEmpty() ? ifAbsentMs : parse(option, text, cluster::nowMs);
  }
}
