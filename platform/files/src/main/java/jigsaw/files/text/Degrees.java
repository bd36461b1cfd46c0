package jigsaw.files.text;

/** Converts between degrees and the whole units of 10^-7 degrees in which they are kept. */
public final class Degrees {
  public static final int SCALE = 10_000_000;

  private Degrees() {}

  public static int toE7(double degrees) {
    return (int) Math.round(degrees * SCALE);
  }

  /** The exact decimal, with no trailing zeros beyond the first. */
  public static String format(long e7) {
    long size = Math.abs(e7);
    StringBuilder text = new StringBuilder(13).append(e7 < 0 ? "-" : "").append(size / SCALE);
    int point = text.length();
    // The added SCALE keeps the fraction's leading zeros, and its 1 becomes the point.
    text.append(size % SCALE + SCALE).setCharAt(point, '.');
    while (text.length() > point + 2 && text.charAt(text.length() - 1) == '0') {
      text.setLength(text.length() - 1);
    }
    return text.toString();
  }

  /**
   * Refuses a position that is not on Earth.
   *
   * @throws IllegalArgumentException with the cause
   */
  public static void check(double lat, double lon) {
    if (!(Math.abs(lat) <= 90)) {
      String hint =
          Math.abs(lon) <= 90 && Math.abs(lat) <= 180
              ? "; are latitude and longitude swapped?"
              : "";
      throw new IllegalArgumentException("latitude " + lat + " is outside -90 to 90" + hint);
    }
    if (!(Math.abs(lon) <= 180)) {
      throw new IllegalArgumentException("longitude " + lon + " is outside -180 to 180");
    }
  }
}
