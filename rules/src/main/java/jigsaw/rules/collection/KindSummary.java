package jigsaw.rules.collection;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Columns;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Near;
import jigsaw.core.rule.BatchLeeway;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Precheck;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Summary;
import jigsaw.core.rule.Urgency;
import jigsaw.core.rule.Watch;
import jigsaw.core.text.Unicode;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** Counts the different kinds among a site's pieces within the lookback. */
record KindSummary(Rule rule, List<String> kinds) implements Summary {
  static final long NEVER_SEEN = -1;

  private static final int REMEMBERED_LOOKBACKS = 8;

  /** A repeat sighting can wait only if the one before it outlasts the wait. */
  private static final long LAPSE_MARGIN_MS = 2000;

  /** A sighting counts for a lookback, so the two extremes cover all between them. */
  @Override
  public @Nullable List<Near> movedByUpTo(Fact fact, long byMs) {
    Sightings seen = (Sightings) Near.unwrapped(fact);
    return Math.abs(byMs) > rule.withinMs()
        ? null
        : Stream.of(seen.first(), seen.last())
            .distinct()
            .map(one -> new Sighting(one.timeMs() + byMs, one.agent(), one.seq()))
            .map(
                one ->
                    new Near(
                        Sightings.of(this, seen.place(), seen.kind(), one, seen.changeNumber())))
            .toList();
  }

  @Override
  public List<Near> forHiddenLag(Fact fact, long byMs) {
    return Objects.requireNonNull(
        movedByUpTo(fact, Math.clamp(byMs, -rule.withinMs(), rule.withinMs())));
  }

  @Override
  public long lastAffectedMs(long pieceMs) {
    return pieceMs + rule.withinMs();
  }

  /** Two sightings of a kind stand for a whole lookback, which would take long to read back. */
  @Override
  public long rememberedMs() {
    return REMEMBERED_LOOKBACKS * rule.withinMs();
  }

  @Override
  public DoubtTerms.Unplaced weigh(EventView collect) {
    return new DoubtTerms.Unplaced(kindOf(collect), 0);
  }

  @Override
  public long owedFromMs(long changeMs) {
    return changeMs - rule.lookbackMs();
  }

  @Override
  public Watch newWatch(int agent) {
    Long2LongHashMap lastSeenMs = new Long2LongHashMap(NEVER_SEEN);
    return (event, _) -> {
      Urgency urgency = Urgency.LATER;
      for (int site : rule.filter().placesOf(agent, event)) {
        long before = lastSeenMs.put(key(site, kindOf(event)), event.timeMs());
        if (isNews(event, before)) {
          urgency = Urgency.NOW;
        }
      }
      return urgency;
    };
  }

  /** A sighting that the squad has is as good as the agent's own. */
  @Override
  public BatchLeeway newLeeway(int agent) {
    return new BatchLeeway() {
      private final Long2LongHashMap seenMs = new Long2LongHashMap(NEVER_SEEN);

      @Override
      public Urgency relax(Event event, Urgency judged, boolean eased) {
        boolean known =
            judged == Urgency.NOW
                && IntStream.of(rule.filter().placesOf(agent, event))
                    .noneMatch(site -> isNews(event, seenMs.get(key(site, kindOf(event)))));
        return known ? Urgency.LATER : judged;
      }

      @Override
      public void learn(int site, int kind, long timeMs) {
        if (kind < kinds.size()) {
          seenMs.put(key(site, kind), timeMs);
        }
      }
    };
  }

  private boolean isNews(Event collect, long seenMs) {
    return seenMs == NEVER_SEEN
        || seenMs > collect.timeMs()
        || lastAffectedMs(seenMs) < collect.timeMs() + LAPSE_MARGIN_MS;
  }

  @Override
  public Precheck precheck() {
    return new KindPrecheck(this);
  }

  @Override
  public Reducer newReducer(int squad, FoldSink sink) {
    return new SightingReducer(this, sink);
  }

  @Override
  public PlaceState newPlaceState(int place) {
    return !rule.hasUncertainPieces(place)
        ? new SiteState(this, rule.bound(place))
        : new TolerantSite(this, rule.bound(place));
  }

  @Override
  public Fact readFact(int place, Columns columns, ByteReader in) {
    return Sightings.read(this, place, columns, in);
  }

  /** The position among the rule's kinds of a piece's. */
  int kindOf(EventView piece) {
    return Unicode.indexOf(kinds, piece.label());
  }

  long key(int site, int kind) {
    return (long) site * kinds.size() + kind;
  }

  /** Time is cut into lookbacks, in each of which two sightings of a kind stand for all. */
  long periodOf(long timeMs) {
    return timeMs / rule.withinMs();
  }
}
