package jigsaw.core.filter;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.geo.Shape;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.HeightBand;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Period;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.PlaceTerms;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import org.jspecify.annotations.Nullable;

/**
 * Who counts at each of one rule's places, when and how high: its tags, hours, permits and heights.
 * They mean the same to every type of rule. Thread-safe.
 */
public final class Narrowing {
  /** A doubt may last for years. Beyond so many periods, all its time is taken to count. */
  private static final int MOST_DOUBTED_PERIODS = 1024;

  private record Terms(
      @Nullable Airspace airspace, @Nullable Timetable hours, List<Permit> permits) {}

  private final Mission mission;
  private final List<String> tags;

  /** By place, null where nothing narrows the rule. */
  private final @Nullable Terms[] places;

  private final int narrowedCount;
  private final boolean layered;

  // A shortfall reads two kinds of agent. This narrowing lets both through, and these tell them
  // apart.
  private final @Nullable Narrowing counted;
  private final @Nullable Narrowing triggers;

  public Narrowing(Mission mission, RuleSpec rule) {
    this(
        mission,
        rule,
        rule.tags().isEmpty()
            ? List.of()
            : Stream.concat(rule.tags().stream(), rule.when().stream()).toList(),
        rule.isShortfall() ? new Narrowing(mission, rule, rule.tags(), false) : null,
        rule.isShortfall() ? new Narrowing(mission, rule, rule.when(), true) : null,
        true);
  }

  private Narrowing(Mission mission, RuleSpec rule, List<String> tags, boolean heedsPermits) {
    this(mission, rule, tags, null, null, heedsPermits);
  }

  private Narrowing(
      Mission mission,
      RuleSpec rule,
      List<String> tags,
      @Nullable Narrowing counted,
      @Nullable Narrowing triggers,
      boolean heedsPermits) {
    this.mission = mission;
    this.tags = tags;
    this.counted = counted;
    this.triggers = triggers;
    places = new Terms[rule.places().size()];
    Map<Hours, Timetable> timetables = new HashMap<>();
    int count = 0;
    for (int index = 0; index < places.length; index++) {
      PlaceSpec place = rule.places().get(index);
      List<PlaceTerms.Layer> layers = rule.layersOf(place);
      Hours hours = rule.hoursOf(place);
      boolean flat =
          layers.isEmpty() || layers.stream().allMatch(one -> one.band().equals(HeightBand.ALL));
      boolean always = hours.equals(Hours.ALWAYS);
      if (!flat || !always || !tags.isEmpty() || !place.terms().permits().isEmpty()) {
        count++;
        places[index] =
            new Terms(
                flat ? null : new Airspace(layers, mission.tolerance()),
                always ? null : timetables.computeIfAbsent(hours, Timetable::new),
                heedsPermits ? place.terms().permits() : List.of());
      }
    }
    narrowedCount = count;
    layered = layeredPlaces().findAny().isPresent();
  }

  /**
   * The type's filter, less what does not count. With nothing to narrow, it is that very filter.
   */
  public Filter appliedTo(Filter filter) {
    boolean onlyCertain = counted != null && !filter.reads().position();
    return narrowedCount == 0 && !onlyCertain
        ? filter
        : new NarrowedFilter(filter, this, onlyCertain);
  }

  /** For a shortfall, who counts towards its number. A permit makes no difference to that. */
  public Narrowing ofCounted() {
    return Objects.requireNonNull(counted);
  }

  /** For a shortfall with {@code when}, who triggers it. */
  public Narrowing ofTriggers() {
    return Objects.requireNonNull(triggers);
  }

  /** The milliseconds of a span that lie in the place's hours. */
  public RangeSet hours(int place, long fromMs, long throughMs) {
    Terms terms = places[place];
    return terms == null || terms.hours == null
        ? RangeSet.of(fromMs, throughMs)
        : terms.hours.within(fromMs, throughMs, Integer.MAX_VALUE);
  }

  /**
   * For a fix that the place holds: how far its agent had to go to leave it, if the fix and the
   * height are off by the whole tolerance. It is negative if the agent may have been outside.
   */
  public double depthM(int place, Shape outline, EventView fix, AgentSpec agent) {
    double fixM = mission.tolerance().isNone() ? 0 : mission.tolerance().outerFixM();
    double levelM = outline.edgeDistanceM(fix.latE7(), fix.lonE7()) - fixM;
    Airspace airspace = airspace(place);
    return airspace == null ? levelM : Math.min(levelM, airspace.depthM(fix, agent, fixM));
  }

  public boolean narrowsAny() {
    return narrowedCount > 0;
  }

  /** It is the same in every version of the mission, since a place's terms never change. */
  public boolean narrows(int place) {
    return narrowedCount > 0 && places[place] != null;
  }

  /** The place's layers, or null if it applies at every height. */
  public @Nullable Airspace airspace(int place) {
    Terms terms = narrowedCount == 0 ? null : places[place];
    return terms == null ? null : terms.airspace;
  }

  public boolean hasLayers() {
    return layered;
  }

  /** Those that apply only at some heights. */
  public IntStream layeredPlaces() {
    return IntStream.range(0, narrowedCount == 0 ? 0 : places.length)
        .filter(place -> airspace(place) != null);
  }

  public boolean isTagged(AgentSpec agent) {
    return tags.isEmpty() || agent.hasAnyOf(tags);
  }

  /** Whether its limits alone keep the agent out of some layer of the place. */
  public boolean hasLayerAbove(AgentSpec agent, int place) {
    Airspace airspace = airspace(place);
    return airspace != null && airspace.hasLayerAbove(agent);
  }

  /** Whether an agent that keeps to these limits can be high enough to count at the place. */
  public boolean isWithinHeightOf(AgentSpec agent, int place) {
    Airspace airspace = airspace(place);
    return airspace == null || airspace.isWithinHeightOf(agent);
  }

  /** The milliseconds of a span at which what the agent does at the place counts. */
  public RangeSet countedTimes(int agent, int place, long fromMs, long throughMs) {
    return times(agent, places[place], fromMs, throughMs, 0, Integer.MAX_VALUE);
  }

  /** The same by tags and permits alone, whatever the hours. */
  public RangeSet timesByRoster(int agent, int place, long fromMs, long throughMs) {
    Terms terms = places[place];
    return times(
        agent,
        terms == null ? null : new Terms(null, null, terms.permits),
        fromMs,
        throughMs,
        0,
        0);
  }

  /**
   * At least those at which it may. This is for doubt, and must prove nothing.
   *
   * @param errorMs by how much the times may be off. The roster goes by an event's stamp, so this
   *     widens only hours and the time outside permits
   */
  public RangeSet possibleTimes(int agent, int place, long fromMs, long throughMs, long errorMs) {
    return times(agent, places[place], fromMs, throughMs, errorMs, MOST_DOUBTED_PERIODS);
  }

  private RangeSet times(
      int agent,
      @Nullable Terms terms,
      long fromMs,
      long throughMs,
      long errorMs,
      int mostPeriods) {
    if (terms == null) {
      return RangeSet.of(fromMs, throughMs);
    }
    RangeSet counted = new RangeSet();
    RosterHistory rows = mission.rosterHistory(agent);
    for (long atMs = fromMs; atMs <= Math.min(throughMs, Event.MAX_TIME_MS); ) {
      ServicePeriod.Row row = rows.rowAt(atMs);
      long lastMs = Math.min(throughMs, row.untilMs() - 1);
      if (isTagged(row.spec())) {
        // What happened before the mission began counts for nothing, with or without a permit.
        long firstMs = Math.max(atMs - errorMs, Math.min(atMs, mission.startsMs()));
        RangeSet open = openTimes(terms, row.spec(), firstMs, lastMs + errorMs, mostPeriods);
        for (int i = 0; i < open.rangeCount(); i++) {
          counted.add(
              Math.max(atMs, open.first(i) - errorMs), Math.min(lastMs, open.last(i) + errorMs));
        }
      }
      atMs = row.untilMs();
    }
    return counted;
  }

  private RangeSet openTimes(
      Terms terms, AgentSpec agent, long fromMs, long throughMs, int mostPeriods) {
    RangeSet open =
        terms.hours == null
            ? RangeSet.of(fromMs, throughMs)
            : terms.hours.within(fromMs, throughMs, mostPeriods);
    if (counted != null && counted.isTagged(agent)) {
      return open;
    }
    for (Permit permit : terms.permits) {
      if (permit.overlaps(fromMs, throughMs + 1) && permit.covers(agent)) {
        open.remove(permit.fromMs(), permit.toMs() - 1);
      }
    }
    return open;
  }

  /** For a person: who counts at a place, how high and when. Empty if all do, always. */
  public static String inWords(RuleSpec rule, PlaceSpec place) {
    StringJoiner words = new StringJoiner(", ");
    if (!rule.tags().isEmpty()) {
      words.add("for agents tagged " + String.join(" or ", rule.tags()));
    }
    if (!rule.layersOf(place).isEmpty()) {
      words.add(
          rule.layersOf(place).stream()
              .map(one -> one.band().inWords())
              .distinct()
              .collect(Collectors.joining(" and ")));
    }
    if (!rule.hoursOf(place).equals(Hours.ALWAYS)) {
      words.add(rule.hoursOf(place).inBrief());
    }
    place
        .terms()
        .settings()
        .values()
        .forEach((key, own) -> words.add("with its own " + key + " of " + own.inWords()));
    return words.toString();
  }

  /** Whether any of {@link #possibleTimes} does. */
  public boolean counts(int agent, int place, long fromMs, long throughMs, long errorMs) {
    return !narrows(place) || !possibleTimes(agent, place, fromMs, throughMs, errorMs).isEmpty();
  }

  /** A later time, before which the agent counts at the place just as it does at this one. */
  public long nextChangeMs(int agent, int place, long timeMs) {
    Terms terms = places[place];
    if (terms == null) {
      return Mission.NO_END;
    }
    long nextMs = mission.rosterHistory(agent).rowAt(timeMs).untilMs();
    if (terms.hours != null) {
      Period.Occurrence next = terms.hours.next(timeMs);
      nextMs = Math.min(nextMs, next.fromMs() > timeMs ? next.fromMs() : next.toMs());
    }
    for (Permit permit : terms.permits) {
      if (permit.toMs() > timeMs) {
        nextMs = Math.min(nextMs, permit.fromMs() > timeMs ? permit.fromMs() : permit.toMs());
      }
    }
    return nextMs;
  }
}
