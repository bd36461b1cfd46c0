package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.text.Unicode;
import org.jspecify.annotations.Nullable;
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

  /** More than any budget, with room to add up. */
  private static final long ANY_AMOUNT = 1L << 44;

  private final RuleSpec spec;
  private final String action;
  private final String sum;
  private final Map<String, String> where;
  private final Type type;
  private final OracleTerms terms;
  private final @Nullable Sequences sequence;
  private final List<OracleShape> shapes;
  private final Map<String, Integer> placesByName = new HashMap<>();
  private final STRtree boxes = new STRtree();

  OracleRule(Trace trace, RuleSpec spec) {
    terms = new OracleTerms(trace, spec);
    this.spec = spec;
    action = word("of", "emit");
    sum = word("sum", "amount");
    where =
        spec.settings().values().get("where") instanceof SettingValue.Fields(var values)
            ? values
            : Map.of();
    // A budget of seconds has the pieces of an occupancy rule, and only adds them up differently.
    // So has a separation rule, which measures them in pairs.
    // A sequence has those of several budgets.
    sequence = spec.steps().isEmpty() ? null : new Sequences(trace, spec);
    type =
        sum.equals("seconds") || isSeparation()
            ? Type.OCCUPANCY
            : sequence != null
                ? Type.BUDGET
                : Type.valueOf(
                    spec.type().replace(RuleSpec.SHORTFALL, "").toUpperCase(Locale.ROOT));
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

  public boolean isSeparation() {
    return spec.type().equals("separation");
  }

  /** How long before an instant a piece can lie and still bear on it. */
  long withinMs() {
    return withinMs(spec);
  }

  public static long withinMs(RuleSpec spec) {
    return switch (spec.type()) {
      case "separation" -> ProvedPairs.PAIRED_MS;
      case "sequence" -> spec.withinMs() + 1000;
      default -> spec.withinMs();
    };
  }

  /** Null unless it is a sequence rule. */
  @Nullable Sequences sequence() {
    return sequence;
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

  /** From how far the agent can make a piece for a place. */
  double rangeM(AgentSpec agent) {
    return type == Type.COLLECTION || (sequence != null && sequence.collectsFromAfar(agent))
        ? agent.sensorRangeM()
        : 0;
  }

  /** Whether a collect can name its places. */
  boolean hasSites() {
    return type == Type.COLLECTION
        || spec.steps().stream().anyMatch(step -> step.type().equals("collect"));
  }

  boolean isCollectStep(Event event) {
    return sequence != null && event.type() == EventType.COLLECT && hasSites();
  }

  /** From how far that event can take a step at the place. It is 0 for any other type of rule. */
  double stepRangeM(AgentSpec agent, Event event, int place) {
    if (!isCollectStep(event)) {
      return 0;
    }
    int named = placeNamed(event.site());
    return named < 0 ? agent.sensorRangeM() : named == place ? Double.POSITIVE_INFINITY : 0;
  }

  public OracleShape shape(int place) {
    return shapes.get(place);
  }

  /** The place's index, or -1 if the rule does not know it. */
  int placeNamed(String name) {
    return placesByName.getOrDefault(Unicode.composed(name), -1);
  }

  private String word(String key, String fallback) {
    return spec.settings().values().get(key) instanceof SettingValue.Word(String text)
        ? text
        : fallback;
  }

  /** The word by which a blind names a budget's actions. */
  String concern() {
    return action.matches("emit|collect") ? action : "action:" + action;
  }

  /** Whether an agent that keeps its limits can add to a budget. */
  boolean canAdd(AgentSpec agent) {
    if (sequence != null) {
      return sequence.isOpenTo(agent);
    }
    return action.equals("collect")
        ? !agent.kinds().isEmpty()
        : agent.maxEmit() > 0 || !(action.equals("emit") && sum.equals("amount"));
  }

  boolean asksAboutFields() {
    return sequence != null
        || !where.isEmpty()
        || !action.equals("emit")
        || !sum.matches("amount|seconds");
  }

  /** What the event surely adds to a budget. */
  public long leastAmount(Event event) {
    long most = mostAmount(event);
    return most == 0 || most == ANY_AMOUNT || !hasWantedFields(event) ? 0 : most;
  }

  /** A zone that covers the whole fleet asks this billions of times, so it is a plain loop. */
  private boolean hasWantedFields(Event event) {
    for (Map.Entry<String, String> wanted : where.entrySet()) {
      if (!wanted.getValue().equals(field(event, wanted.getKey()))) {
        return false;
      }
    }
    return true;
  }

  /** The most that it can add, whatever its missing or doubtful fields would have said. */
  long mostAmount(Event event) {
    if (sequence != null) {
      return sequence.mayMatch(event) == 0 ? 0 : 1;
    }
    if (type != Type.BUDGET || !typeOf(event).equals(action)) {
      return 0;
    }
    for (Map.Entry<String, String> wanted : where.entrySet()) {
      String given = field(event, wanted.getKey());
      if (given != null && !mayBeMeant(given, wanted.getValue())) {
        return 0;
      }
    }
    if (event.type() == EventType.EMIT && sum.equals("amount")) {
      return event.value();
    }
    String amount = sum.equals("events") ? "1" : field(event, sum);
    return amount == null || !amount.matches("\\d+") ? ANY_AMOUNT : Long.parseLong(amount);
  }

  static String typeOf(Event event) {
    return switch (event.type()) {
      case EMIT -> "emit";
      case COLLECT -> "collect";
      case OTHER -> event.label();
      default -> "";
    };
  }

  /** Whether the value is the wanted one or one of its words, but for case and spacing. */
  static boolean mayBeMeant(String given, String wanted) {
    List<String> meant = new ArrayList<>(List.of(wanted.strip().split("[ ,;|]+")));
    meant.add(wanted.replace(" ", ""));
    return meant.stream().anyMatch(given.replace(" ", "")::equalsIgnoreCase);
  }

  static @Nullable String field(Event event, String name) {
    return event.type() == EventType.COLLECT && name.equals("kind")
        ? event.label()
        : event.fields().get(name);
  }

  /** How long before an instant a stay or a step can end and still bear on it. */
  long stayLookbackMs() {
    return type == Type.OCCUPANCY || sequence != null ? withinMs() : 0;
  }

  /** The stretches of time, before that one, in which these pieces break the place's rule. */
  List<WeightedSpans.Span> broken(WeightedSpans tally, int place, long beforeMs) {
    if (sequence != null) {
      return sequence.ends(tally.spans(), 1);
    }
    long limit = spec.places().get(place).limit();
    if (sum.equals("seconds")) {
      return tally.lastingInAll(1000 * limit, spec.withinMs(), beforeMs);
    }
    return switch (type) {
      case COLLECTION ->
          tally.reaching(
              spec.settings().values().get("any") instanceof SettingValue.Whole(long any)
                  ? any
                  : spec.kinds().stream().distinct().count());
      case BUDGET -> tally.reaching(limit);
      case OCCUPANCY -> tally.reachingFor(limit + 1, spec.withinMs());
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
