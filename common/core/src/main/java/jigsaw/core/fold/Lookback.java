package jigsaw.core.fold;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Lookalike;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/**
 * Folds one agent's past for the places that a change has added. It owes them exactly the events
 * that were folded before the change; all later arrivals reach them by the ordinary path.
 */
final class Lookback {
  private static final long UNLOCATED = 0;

  private final Rulebook rulebook;
  private final int agent;
  private final int afterChangeNumber;
  private final int throughChangeNumber;
  private final RangeSet owed;

  /** The log had no gap up to here. Later events raise their doubts when their gap closes. */
  private final long wholeThroughSeq;

  private final PositionTracker positionTracker;
  private final FoldSink sink;
  private long firstSeq = UNLOCATED;

  Lookback(
      Rulebook rulebook,
      int agent,
      int afterChangeNumber,
      int throughChangeNumber,
      RangeSet owed,
      long wholeThroughSeq,
      FoldSink sink) {
    this.rulebook = rulebook;
    this.agent = agent;
    this.afterChangeNumber = afterChangeNumber;
    this.throughChangeNumber = throughChangeNumber;
    this.owed = owed;
    this.sink = sink;
    this.wholeThroughSeq = wholeThroughSeq;
    this.positionTracker = new PositionTracker(rulebook, agent, sink);
  }

  /** The latest version for all of whose places the agent's past is folded. */
  int afterChangeNumber() {
    return afterChangeNumber;
  }

  boolean isDone() {
    return owed.isEmpty();
  }

  /** Does some of the work and says how much; 0 if the store cannot be read now. */
  int advance(int maxEvents, EventSource source, List<Reducer> reducers, PositionTracker live) {
    if (firstSeq == UNLOCATED) {
      locate(source, live);
      return maxEvents;
    }
    LogBase base = source.base(agent);
    if (base != null && owed.first(0) <= base.lastSeq()) {
      skipTo(base);
      // Some of those events may be kept, and another fold may have counted them.
      reducers.forEach(reducer -> reducer.skippedThrough(base.throughMs()));
      return 1;
    }
    long from = owed.first(0);
    EventBatch batch = source.read(agent, from, Math.min(owed.last(0), from + maxEvents - 1));
    if (batch == null) {
      return 0;
    }
    owed.remove(from, batch.lastSeq());
    long countsFromMs = rulebook.mission().countsFromMs(agent);
    List<Event> counted = new ArrayList<>(batch.events());
    counted.removeIf(event -> event.timeMs() < countsFromMs);
    for (Event event : batch.events()) {
      if (event.seq() <= wholeThroughSeq) {
        positionTracker.accept(event);
      }
    }
    for (Rule rule : rulebook.rules()) {
      if (rule.sinceMsOfPlacesAfter(afterChangeNumber) != Mission.NO_END) {
        reducers.get(rule.index()).foldPast(agent, counted, place -> isAdded(rule, place));
      }
    }
    return batch.events().size();
  }

  private void skipTo(LogBase base) {
    ExpiredDoubt.raise(rulebook, base, sink);
    for (Event carriedEvent : base.carriedEvents()) {
      if (carriedEvent.seq() >= owed.first(0)
          && carriedEvent.seq() <= wholeThroughSeq
          && !LogBase.isPlaceholder(carriedEvent)) {
        positionTracker.accept(carriedEvent);
      }
    }
    owed.remove(0, base.lastSeq());
  }

  private boolean isAdded(Rule rule, int place) {
    int changeNumber = rule.span(place).changeNumber();
    return changeNumber > afterChangeNumber && changeNumber <= throughChangeNumber;
  }

  /** Skips to the last fix before anything that can matter to the added places. */
  private void locate(EventSource source, PositionTracker live) {
    long sinceMs = rulebook.sinceMsOfPlacesAfter(afterChangeNumber);
    long before = lastBefore(sinceMs, source, agent, wholeThroughSeq);
    long floor = baseSeq(source, agent);
    long seq = Math.min(before, live.firstSeqBlindAt(sinceMs));
    for (long step = 1;
        seq > Math.max(1, floor) && !isAnchor(source.read(agent, seq, seq), sinceMs);
        step *= 2) {
      seq -= step;
    }
    firstSeq = seq <= floor ? 1 : seq;
    owed.remove(0, firstSeq - 1);
  }

  /**
   * The number of the last event before the time, but not before its base, in a log that is whole
   * up to {@code throughSeq}.
   */
  private static long lastBefore(long sinceMs, EventSource source, int agent, long throughSeq) {
    // Kept events lie between expired ones, where a search would lose its way.
    long before = Math.min(baseSeq(source, agent), throughSeq);
    for (long after = throughSeq + 1; after - before > 1; ) {
      long middle = (before + after) >>> 1;
      EventBatch probe = source.read(agent, middle, middle);
      // What cannot be read may be of any age. If it is needed, the reading waits for its repair.
      if (probe == null || probe.first().timeMs() < sinceMs) {
        before = middle;
      } else {
        after = middle;
      }
    }
    return before;
  }

  private static long baseSeq(EventSource source, int agent) {
    LogBase base = source.base(agent);
    return base == null ? 0 : base.lastSeq();
  }

  private static boolean isAnchor(@Nullable EventBatch one, long sinceMs) {
    return one != null
        && one.first().hasFix()
        && Lookalike.asBlind(one.first()).type() != EventType.BLIND
        && one.first().timeMs() < sinceMs;
  }

  void write(ByteWriter out) {
    owed.write(out.varint(afterChangeNumber).varint(throughChangeNumber));
    positionTracker.write(null, out.varint(wholeThroughSeq).varint(firstSeq));
  }

  static Lookback read(Rulebook rulebook, int agent, FoldSink sink, ByteReader in, int version) {
    Lookback read =
        new Lookback(rulebook, agent, in.index(), in.index(), RangeSet.read(in), in.varint(), sink);
    read.firstSeq = in.varint();
    read.positionTracker.restore(null, in, version);
    return read;
  }
}
