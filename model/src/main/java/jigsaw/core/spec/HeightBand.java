package jigsaw.core.spec;

import java.math.BigDecimal;
import java.util.StringJoiner;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/**
 * The heights from a floor up to a ceiling, both included. A bound that bounds nothing is infinite.
 * A geozone may measure one from the ground and the other from the sea.
 */
public record HeightBand(double floorM, Above floorAbove, double ceilingM, Above ceilingAbove) {
  public static final double NO_FLOOR = Double.NEGATIVE_INFINITY;
  public static final double NO_CEILING = Double.POSITIVE_INFINITY;

  /** What geozones write for no ceiling. */
  public static final double STATED_NO_CEILING = 99_999;

  public static final HeightBand ALL = of(NO_FLOOR, NO_CEILING, Above.GROUND);

  /** What a height is measured from. The order is part of the stored format. */
  public enum Above {
    GROUND,
    SEA
  }

  public HeightBand {
    floorM = floorAbove == Above.GROUND && floorM <= 0 ? NO_FLOOR : floorM;
    ceilingM = ceilingM >= STATED_NO_CEILING ? NO_CEILING : ceilingM;
    if (!(floorM <= ceilingM) || (ceilingAbove == Above.GROUND && ceilingM < 0)) {
      if (floorAbove == ceilingAbove || !(ceilingM >= 0) || Double.isNaN(floorM)) {
        throw new IllegalArgumentException("its ceiling lies below its floor");
      }
    }
    // So that equal bands are equal records.
    floorAbove =
        floorM != NO_FLOOR ? floorAbove : ceilingM != NO_CEILING ? ceilingAbove : Above.GROUND;
    ceilingAbove = ceilingM != NO_CEILING ? ceilingAbove : floorAbove;
  }

  public static HeightBand of(double floorM, double ceilingM, Above above) {
    return new HeightBand(floorM, above, ceilingM, above);
  }

  /** The floor, if it is measured from there. */
  public double floorM(Above above) {
    return floorAbove == above ? floorM : NO_FLOOR;
  }

  public double ceilingM(Above above) {
    return ceilingAbove == above ? ceilingM : NO_CEILING;
  }

  public String inWords() {
    StringJoiner words = new StringJoiner(" ").setEmptyValue("at any height");
    if (floorM != NO_FLOOR) {
      boolean saidOnce = ceilingM != NO_CEILING && floorAbove == ceilingAbove;
      words.add("from " + metres(floorM) + (saidOnce ? "" : inWords(floorAbove)));
    }
    if (ceilingM != NO_CEILING) {
      words.add("up to " + metres(ceilingM) + inWords(ceilingAbove));
    }
    return words.toString();
  }

  private static String inWords(Above above) {
    return above == Above.GROUND ? " above ground" : " above sea level";
  }

  private static String metres(double heightM) {
    return BigDecimal.valueOf(heightM).stripTrailingZeros().toPlainString() + " m";
  }

  void write(ByteWriter out) {
    out.float64(floorM).choice(floorAbove).float64(ceilingM).choice(ceilingAbove);
  }

  static HeightBand read(ByteReader in) {
    try {
      return new HeightBand(
          in.float64(), in.choice(Above.values()), in.float64(), in.choice(Above.values()));
    } catch (IllegalArgumentException e) {
      throw new MalformedException("a layer: " + e.getMessage());
    }
  }
}
