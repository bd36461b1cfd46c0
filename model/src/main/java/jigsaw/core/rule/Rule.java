package jigsaw.core.rule;

import java.util.Arrays;
import java.util.stream.IntStream;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.filter.Filter;
import jigsaw.core.filter.Narrowing;
import jigsaw.core.geo.Places;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;

/**
 * One rule of a mission, ready to evaluate. Its {@link Filter} picks pieces out of the logs, its
 * {@link Summary} adds them up, and it is broken where that passes a place's {@link Bound}. Its
 * {@link RuleType} supplies the three. Immutable and thread-safe.
 */
public final class Rule {
  private final Mission mission;
  private final int index;
  private final RuleSpec spec;
  private final RuleType type;
  private final Places places;
  private final Span[] spans;
  private final int[] addedPlaces;
  private final long withinMs;
  private final long lookbackMs;
  private final long[] sinceMsAfterChangeNumber;
  private final Narrowing narrowing;
  private final Filter filter;
  private final Summary summary;

  /** By place, its bound. The fold reads one for each piece, so they are not kept as objects. */
  private final long[] most;

  Rule(Mission mission, int index) {
    this.mission = mission;
    this.index = index;
    this.spec = mission.rules().get(index);
    this.type = RuleTypes.of(spec);
    // To pass over a setting would be to judge another rule than the one that was stated.
    for (String key : spec.settings().own().keySet()) {
      if (!type.syntax().keys().contains(key)) {
        throw new MalformedException("rule " + spec.name() + " has the unknown setting " + key);
      }
    }
    this.places = new Places(spec.places());
    this.spans = spec.places().stream().map(PlaceSpec::span).toArray(Span[]::new);
    this.addedPlaces =
        IntStream.range(0, spans.length).filter(place -> spans[place].changeNumber() > 0).toArray();
    this.withinMs = type.withinMs(spec);
    this.narrowing = new Narrowing(mission, spec);
    this.filter = narrowing.appliedTo(type.filter(mission, index, places));
    this.lookbackMs =
        withinMs == 0 ? 0 : withinMs + 2000 * Math.ceilDiv(filter.stampErrorMs(), 1000);
    this.sinceMsAfterChangeNumber = new long[mission.changeNumber() + 1];
    Arrays.fill(sinceMsAfterChangeNumber, Mission.NO_END);
    for (int place : addedPlaces) {
      int before = spans[place].changeNumber() - 1;
      sinceMsAfterChangeNumber[before] =
          Math.min(sinceMsAfterChangeNumber[before], spans[place].fromMs() - lookbackMs);
    }
    for (int before = mission.changeNumber() - 1; before >= 0; before--) {
      sinceMsAfterChangeNumber[before] =
          Math.min(sinceMsAfterChangeNumber[before], sinceMsAfterChangeNumber[before + 1]);
    }
    this.most =
        spec.places().stream().mapToLong(place -> type.bound(spec, place.limit()).most()).toArray();
    this.summary = type.summary(this);
  }

  public Filter filter() {
    return filter;
  }

  public Narrowing narrowing() {
    return narrowing;
  }

  /**
   * Whether a piece may count at the place though the log does not prove it. Without a tolerance,
   * that takes an event which lacks something that the rule asks about.
   */
  public boolean hasUncertainPieces(int place) {
    return !mission.tolerance().isNone()
        || narrowing.airspace(place) != null
        || !filter.fields().isEmpty();
  }

  /**
   * What a fact for the place must say of the version by which it was made: its number if the
   * roster has a say in what counts there, and otherwise {@link LaterOrders#NOT_STATED}.
   */
  public int changeNumberFor(int place) {
    return narrowing.narrows(place) ? mission.changeNumber() : LaterOrders.NOT_STATED;
  }

  /**
   * The stamps in that span at which a piece that the agent has not shown could count at the place.
   */
  public RangeSet possibleTimes(int agent, int place, long fromMs, long throughMs) {
    return narrowing.possibleTimes(agent, place, fromMs, throughMs, filter.stampErrorMs());
  }

  public Summary summary() {
    return summary;
  }

  public Bound bound(int place) {
    return new Bound(most[place]);
  }

  public Explanation explanation() {
    return type.explanation(this);
  }

  public Mission mission() {
    return mission;
  }

  public int index() {
    return index;
  }

  public RuleSpec spec() {
    return spec;
  }

  public Places places() {
    return places;
  }

  public Span span(int place) {
    return spans[place];
  }

  /** Those in which the place is in force. */
  public RangeSet windowsOf(int place) {
    return RangeSet.of(
        mission.windowOf(spans[place].fromMs()), mission.windowOf(spans[place].toMs() - 1));
  }

  /**
   * The earliest piece that matters to a place added after the version, or {@link Mission#NO_END}.
   */
  public long sinceMsOfPlacesAfter(int changeNumber) {
    return sinceMsAfterChangeNumber[changeNumber];
  }

  /** The places that were added after that version. */
  public IntStream placesAfter(int changeNumber) {
    return Arrays.stream(addedPlaces).filter(place -> spans[place].changeNumber() > changeNumber);
  }

  /** The lookback if no clock is off, or 0 if it has none. */
  public long withinMs() {
    return withinMs;
  }

  /** How far before a window its pieces can be stamped, given that clocks differ. */
  public long lookbackMs() {
    return lookbackMs;
  }

  /** The last instant whose window a piece at the given time can change. */
  public long lastAffectedMs(long pieceMs) {
    return summary.lastAffectedMs(pieceMs);
  }

  /** The same for a piece that may be hidden at that time. */
  public long lastDoubtedMs(long pieceMs) {
    return lastAffectedMs(pieceMs + filter.stampErrorMs());
  }

  /**
   * The same for a piece that may yet be found. It can then make a later window too close to call,
   * since a breach shows where its last piece is stamped.
   */
  public long lastCloseMs(long pieceMs) {
    return lastAffectedMs(pieceMs + lookbackMs() - withinMs);
  }

  /** Whether an agent with these limits can make a piece at all. */
  public boolean concerns(AgentSpec agent) {
    return filter.concerns(agent);
  }

  /** From how far the agent can make a piece for a place. */
  public double rangeM(AgentSpec agent) {
    return filter.rangeM(agent);
  }
}
