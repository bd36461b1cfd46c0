package jigsaw.core.text;

/** Writes lengths of time as mission files state them. */
public final class DurationText {
  private DurationText() {}

  /** The length in the largest unit, up to hours, that states it exactly. */
  public static String of(long lengthMs) {
    if (lengthMs == 0 || lengthMs % 1000 != 0) {
      return lengthMs + "ms";
    }
    long seconds = lengthMs / 1000;
    if (seconds % 60 != 0) {
      return seconds + "s";
    }
    return seconds % 3600 != 0 ? seconds / 60 + "m" : seconds / 3600 + "h";
  }
}
