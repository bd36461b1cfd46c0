package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import jigsaw.core.log.Event;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Unicode;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.index.strtree.STRtree;

/** A rule's statement and its places' shapes. */
public final class OracleRule {
  /** The contract's rule types. */
  public enum Type {
    COLLECTION,
    BUDGET,
    OCCUPANCY
  }

  private final RuleSpec spec;
  private final Type type;
  private final OracleTerms terms;
  private final List<OracleShape> shapes;
  private final Map<String, Integer> placesByName = new HashMap<>();
  private final STRtree boxes = new STRtree();

  OracleRule(Trace trace, RuleSpec spec) {
    terms = new OracleTerms(trace, spec);
    this.spec = spec;
    type = Type.valueOf(spec.type().toUpperCase(Locale.ROOT));
    shapes = spec.places().stream().map(place -> new OracleShape(place.shape())).toList();
    for (int place = 0; place < shapes.size(); place++) {
      placesByName.put(Unicode.composed(spec.places().get(place).name()), place);
      boxes.insert(shapes.get(place).box(), place);
    }
    boxes.build();
  }

  public RuleSpec spec() {
    return spec;
  }

  public Type type() {
    return type;
  }

  public OracleTerms terms() {
    return terms;
  }

  /**
   * From how far a collect counts for a layer, given the range from which it does if it names no
   * site.
   */
  double layerRangeM(Event collect, double rangeM) {
    return placeNamed(collect.site()) >= 0 ? Double.POSITIVE_INFINITY : rangeM;
  }

  public OracleShape shape(int place) {
    return shapes.get(place);
  }

  /** The place's index, or -1 if the rule does not know it. */
  int placeNamed(String name) {
    return placesByName.getOrDefault(Unicode.composed(name), -1);
  }

  /** The weight at which the place's rule is broken: kinds, emitted amount or agents. */
  long threshold(int place) {
    return switch (type) {
      case COLLECTION -> spec.kinds().stream().distinct().count();
      case BUDGET -> spec.places().get(place).limit();
      case OCCUPANCY -> spec.places().get(place).limit() + 1;
    };
  }

  List<Integer> placesTouching(Envelope box) {
    List<Integer> places = new ArrayList<>();
    boxes.query(box, place -> places.add((Integer) place));
    return places;
  }

  /** The sites that a collect counts for. */
  List<Integer> sitesOf(Event collect, double sensorRangeM) {
    int named = placeNamed(collect.site());
    if (named >= 0 || !collect.hasFix()) {
      return named >= 0 ? List.of(named) : List.of();
    }
    double rangeE7 = sensorRangeM / OracleShape.LEAST_METRES_PER_E7;
    Envelope band = new Envelope(-2e9, 2e9, collect.latE7() - rangeE7, collect.latE7() + rangeE7);
    return placesTouching(band).stream()
        .filter(site -> shape(site).within(sensorRangeM, collect.latE7(), collect.lonE7()))
        .toList();
  }
}
