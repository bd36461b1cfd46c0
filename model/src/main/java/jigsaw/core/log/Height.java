package jigsaw.core.log;

import java.math.BigDecimal;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * How high an event says that its agent was, in metres above the ground and above the sea. Neither
 * gives the other, and one that is not given is NaN. They travel among the event's other fields, so
 * its signed encoding is the same with and without them.
 */
public record Height(double aglM, double amslM) {
  public static final String AGL = "agl";
  public static final String AMSL = "amsl";
  public static final Height UNKNOWN = new Height(Double.NaN, Double.NaN);

  /** What senders write for no height begins here, and no vehicle gets so far. */
  private static final double NO_AGL_M = -99;

  private static final double HIGHEST_M = 60_000;
  private static final double DEEPEST_M = -11_000;

  /** A height that cannot be true is none. */
  public Height {
    boolean isMark = (long) amslM == -999 || (long) amslM == -9999;
    aglM = aglM > NO_AGL_M && aglM <= HIGHEST_M ? aglM : Double.NaN;
    amslM = amslM >= DEEPEST_M && amslM <= HIGHEST_M && !isMark ? amslM : Double.NaN;
  }

  public static Height aboveGround(double metres) {
    return new Height(metres, Double.NaN);
  }

  public static Height aboveSea(double metres) {
    return new Height(Double.NaN, metres);
  }

  static Height in(String extra) {
    // A name could be written with escapes.
    if (!extra.contains(AGL) && !extra.contains(AMSL) && !extra.contains("\\u")) {
      return UNKNOWN;
    }
    Map<String, String> fields = EventFields.of(extra);
    return new Height(metres(fields.get(AGL)), metres(fields.get(AMSL)));
  }

  private static double metres(@Nullable String text) {
    BigDecimal number = EventFields.numberOf(text);
    return number == null ? Double.NaN : number.doubleValue();
  }

  /** To the decimetre, which keeps an event short. */
  public Height rounded() {
    return new Height(Math.rint(10 * aglM) / 10, Math.rint(10 * amslM) / 10);
  }

  /** The height after that share of the way to another. */
  public Height towards(Height other, double share) {
    return new Height(aglM + share * (other.aglM - aglM), amslM + share * (other.amslM - amslM))
        .rounded();
  }

  /** How far apart the two are at least. It is 0 if they share no measure. */
  public double metresFrom(Height other) {
    return DoubleStream.of(aglM - other.aglM, amslM - other.amslM)
        .filter(Double::isFinite)
        .map(Math::abs)
        .max()
        .orElse(0);
  }

  /** An event's other fields, which give no height, with these added. */
  public String addedTo(String extra) {
    return added(aglM, amslM, extra);
  }

  /** Whether the fields are the others and heights. Agents of 0.6.0 add impossible ones too. */
  static boolean isAllAddedTo(String others, String extra) {
    Map<String, String> fields = EventFields.of(extra);
    return extra.equals(added(metres(fields.get(AGL)), metres(fields.get(AMSL)), others));
  }

  private static String added(double aglM, double amslM, String extra) {
    StringJoiner fields = new StringJoiner(",", "{", "}");
    if (extra.indexOf('"') >= 0) {
      fields.add(extra.substring(extra.indexOf('{') + 1, extra.lastIndexOf('}')));
    }
    add(AGL, aglM, fields);
    add(AMSL, amslM, fields);
    return Double.isNaN(aglM) && Double.isNaN(amslM) ? extra : fields.toString();
  }

  private static void add(String name, double metres, StringJoiner fields) {
    if (Double.isFinite(metres)) {
      fields.add(
          '"' + name + "\":" + BigDecimal.valueOf(metres).stripTrailingZeros().toPlainString());
    }
  }
}
