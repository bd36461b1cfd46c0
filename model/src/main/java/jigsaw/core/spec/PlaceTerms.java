package jigsaw.core.spec;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.io.WKBWriter;

/**
 * What narrows one place, beyond its outline.
 *
 * @param layers its own heights, or none if its rule's apply
 * @param hours its own, or null if its rule's apply
 * @param settings its own values for some of its rule's settings
 */
public record PlaceTerms(
    List<Layer> layers, @Nullable Hours hours, List<Permit> permits, Settings settings) {
  /** It stands where the flag for the hours would, and puts the settings first. */
  private static final int HAS_SETTINGS = 2;

  public static final PlaceTerms NONE = new PlaceTerms(List.of(), null, List.of());

  /**
   * Some of the air over a place.
   *
   * @param outline the part of the place that it lies over, or null for all of it
   */
  public record Layer(HeightBand band, @Nullable Geometry outline) {}

  public PlaceTerms {
    permits = Permit.joined(permits);
  }

  public PlaceTerms(List<Layer> layers, @Nullable Hours hours, List<Permit> permits) {
    this(layers, hours, permits, Settings.NONE);
  }

  public PlaceTerms withPermits(List<Permit> newPermits) {
    return new PlaceTerms(layers, hours, newPermits, settings);
  }

  public PlaceTerms withSettings(Settings own) {
    return new PlaceTerms(layers, hours, permits, own);
  }

  public void write(ByteWriter out) {
    out.list(
        layers,
        (layer, to) -> {
          layer.band.write(to);
          to.blob(layer.outline == null ? new byte[0] : new WKBWriter().write(layer.outline));
        });
    if (!settings.equals(Settings.NONE)) {
      // Only the rules of FormatChange.NEW_RULE_TYPES have any.
      settings.writeOwn(out.u8(HAS_SETTINGS));
    }
    out.bool(hours != null);
    if (hours != null) {
      hours.write(out);
    }
    out.list(permits, Permit::write);
  }

  static PlaceTerms read(ByteReader in) {
    List<Layer> layers = in.list(PlaceTerms::readLayer);
    Settings own = in.skipIfNext(HAS_SETTINGS) ? Settings.NONE.withOwn(in) : Settings.NONE;
    return new PlaceTerms(layers, in.bool() ? Hours.read(in) : null, in.list(Permit::read), own);
  }

  private static Layer readLayer(ByteReader in) {
    HeightBand band = HeightBand.read(in);
    byte[] outline = in.blob();
    return new Layer(band, outline.length == 0 ? null : MissionCodec.shapeOf("a layer", outline));
  }
}
