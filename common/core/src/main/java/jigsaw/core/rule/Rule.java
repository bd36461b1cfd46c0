package jigsaw.core.rule;

import java.util.Arrays;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;

/**
 * One rule of a mission, for all three tiers: the agent's {@link Watch}, the squad's {@link
 * Reducer} and the shard's {@link PlaceState}. Immutable and thread-safe.
 */
public abstract class Rule {
  private final Mission mission;
  private final int index;
  private final RuleSpec spec;
  private final Places places;
  private final long[] limits;
  private final Span[] spans;
  private final long[] sinceMsAfterChangeNumber;

  protected Rule(Mission mission, int index) {
    this.mission = mission;
    this.index = index;
    this.spec = mission.rules().get(index);
    this.places = new Places(spec.places());
    this.limits = spec.places().stream().mapToLong(PlaceSpec::limit).toArray();
    this.spans = spec.places().stream().map(PlaceSpec::span).toArray(Span[]::new);
    this.sinceMsAfterChangeNumber = new long[mission.changeNumber() + 1];
    Arrays.fill(sinceMsAfterChangeNumber, Mission.NO_END);
    for (PlaceSpec place : spec.places()) {
      for (int before = 0; before < place.span().changeNumber(); before++) {
        sinceMsAfterChangeNumber[before] =
            Math.min(sinceMsAfterChangeNumber[before], place.span().fromMs() - lookbackMs());
      }
    }
  }

  public final Mission mission() {
    return mission;
  }

  public final int index() {
    return index;
  }

  public final RuleSpec spec() {
    return spec;
  }

  public final Places places() {
    return places;
  }

  public final long limit(int place) {
    return limits[place];
  }

  public final Span span(int place) {
    return spans[place];
  }

  /**
   * The earliest piece that matters to a place added after the version, or {@link Mission#NO_END}.
   */
  public final long sinceMsOfPlacesAfter(int changeNumber) {
    return sinceMsAfterChangeNumber[changeNumber];
  }

  /** How far before a window its pieces can be stamped, given that clocks differ. */
  public final long lookbackMs() {
    return spec.withinMs() == 0 ? 0 : spec.withinMs() + 2000 * mission.tolerance().clockSeconds();
  }

  /** The last instant whose window a piece can change, if it may be hidden at that time. */
  public final long lastDoubtedMs(long pieceMs) {
    // Where an agent was in between, the fixes on either side say.
    return lastAffectedMs(pieceMs + (countsPresence() ? 0 : mission.tolerance().clockMs()));
  }

  /**
   * The same for a piece that may yet be found. It can then make a later window too close to call,
   * since a breach shows where its last piece is stamped.
   */
  public final long lastCloseMs(long pieceMs) {
    return lastAffectedMs(pieceMs + lookbackMs() - spec.withinMs());
  }

  /** Whether an agent with these limits can make a piece at all. */
  public abstract boolean concerns(AgentSpec agent);

  /** Whether a blind with these concerns could hide a piece that this agent makes. */
  public abstract boolean isHiddenBy(Concerns blind, AgentSpec agent);

  /** From how far the agent can make a piece for a place. */
  public double rangeM(AgentSpec agent) {
    return 0;
  }

  /** The place that the event names, and so counts for wherever it happened, if any. */
  public int[] placeNamedBy(EventView event) {
    return Places.NONE;
  }

  /** Whether its facts name no events, so that a proof is gathered from the squads as ranges. */
  public boolean raisesEventRequests() {
    return false;
  }

  /**
   * Whether a later piece can stand in for an earlier one. A change may take the later one back, so
   * the windows after it wait until each squad has reported again what it has.
   */
  public boolean thinsPieces() {
    return false;
  }

  /** Whether merely being somewhere is a piece. */
  public boolean countsPresence() {
    return false;
  }

  /** Whether this event, which has no fix, is a piece for a place that nobody knows. */
  public boolean needsFix(EventView event) {
    return false;
  }

  /** The places added since this event, which has no fix, for which only a fix could place it. */
  public int[] laterPlacesNeedingFix(EventView event) {
    return Places.NONE;
  }

  /** For how long a {@link PlaceState} can still judge the windows that it is told to forget. */
  public long rememberedMs() {
    return 0;
  }

  /** The last instant whose window a piece at the given time can change. */
  public abstract long lastAffectedMs(long pieceMs);

  public abstract Watch newWatch(AgentSpec agent);

  public abstract Reducer newReducer(int squad, FoldSink sink);

  public abstract PlaceState newPlaceState(int place);

  public abstract Fact readFact(int place, Columns columns, ByteReader in);

  /** Reads the fact that a {@link jigsaw.core.report.Near} holds. */
  public Fact readNearFact(int place, Columns columns, ByteReader in) {
    return readFact(place, columns, in);
  }
}
