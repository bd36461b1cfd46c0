package jigsaw.core.delta;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.PlaceSpec;

/**
 * Writes places for a reader that has a mission. A shape that it has under the same name goes as an
 * empty one, followed by where to find it, so that a new limit or end costs a few bytes.
 */
final class KnownShapes {
  /** Stands where the name would, which is never empty. Places with no region keep their bytes. */
  private static final String REGION_FIRST = "";

  private record Where(int rule, int place) {}

  private final Mission known;

  /** Filled when the first place is written, since most orders change none. */
  private final Map<String, List<Where>> byName = new HashMap<>();

  KnownShapes(Mission known) {
    this.known = known;
  }

  void writePlace(PlaceSpec place, ByteWriter out) {
    if (!place.region().isEmpty()) {
      out.text(REGION_FIRST).text(place.region());
    }
    for (Where where : named(place.name()).reversed()) {
      if (placesOf(where.rule).get(where.place).shape().equalsExact(place.shape())) {
        out.text(place.name()).blob(new byte[0]).varint(where.rule).varint(where.place);
        MissionCodec.writeAfterShape(place, out);
        return;
      }
    }
    MissionCodec.writePlace(place, out);
  }

  PlaceSpec readPlace(ByteReader in) {
    String name = in.text();
    if (!name.equals(REGION_FIRST)) {
      return readPlace(name, in);
    }
    String region = in.text();
    return readPlace(in.text(), in).inRegion(region);
  }

  private PlaceSpec readPlace(String name, ByteReader in) {
    byte[] shape = in.blob();
    if (shape.length > 0) {
      return MissionCodec.readPlace(name, MissionCodec.shapeOf(name, shape), in);
    }
    List<PlaceSpec> places = placesOf(in.index(known.rules().size()));
    return MissionCodec.readPlace(name, places.get(in.index(places.size())).shape(), in);
  }

  private List<Where> named(String name) {
    if (byName.isEmpty()) {
      for (int rule = 0; rule < known.rules().size(); rule++) {
        List<PlaceSpec> places = placesOf(rule);
        for (int place = 0; place < places.size(); place++) {
          byName
              .computeIfAbsent(places.get(place).name(), _ -> new ArrayList<>())
              .add(new Where(rule, place));
        }
      }
    }
    return byName.getOrDefault(name, List.of());
  }

  private List<PlaceSpec> placesOf(int rule) {
    return known.rules().get(rule).places();
  }
}
