package jigsaw.summary;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Lookalike;
import jigsaw.core.log.RangeSet;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.report.Breach;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import jigsaw.summary.doubts.ExpiredDoubt;
import jigsaw.summary.doubts.PositionTracker;
import jigsaw.summary.region.OutOfBoundsEvents;
import jigsaw.summary.seal.UnlistedActions;
import org.jspecify.annotations.Nullable;

/**
 * Reads one agent's past again after a change: for added places and rules, for a blind that lasts
 * into new limits, and for events after an earlier end of service. It owes exactly the events that
 * were folded before the change; all later arrivals take the ordinary path.
 *
 * <p>A place ignores a fix or a recovery that comes before the doubt that it lifts. So it ends by
 * repeating those that the ordinary path has taken meanwhile.
 */
final class Lookback {
  private static final long UNLOCATED = 0;

  /**
   * @param afterChangeNumber the latest version for all of whose places the agent's past is folded
   * @param sinceMs the earliest time that matters
   * @param ofBlind whether a blind lasts into the agent's new limits
   */
  record Task(int afterChangeNumber, int throughChangeNumber, long sinceMs, boolean ofBlind) {
    boolean adds(Rule rule, int place) {
      int changeNumber = rule.span(place).changeNumber();
      return changeNumber > afterChangeNumber && changeNumber <= throughChangeNumber;
    }
  }

  private final Rulebook rulebook;
  private final int agent;
  private final Task task;
  private final RangeSet owed;

  /** The log had no gap up to here. Later events raise their doubts when their gap closes. */
  private final long wholeThroughSeq;

  private final PositionTracker positionTracker;
  private final FoldSink sink;
  private final @Nullable CopiedPlaces copies;
  private final @Nullable OutOfBoundsEvents outOfBoundsEvents;
  private long firstSeq = UNLOCATED;

  // The search for that number goes on where a read was not at hand. A checkpoint begins it anew.
  private long before = -1;
  private long after;
  private long stepBack = 1;

  /** The last number of the base that it has taken notice of. */
  private long skippedSeq;

  /** The doubt about unreported actions has been raised until then. It is not saved. */
  private long unreportedUntilMs;

  /** The events whose closures are still to be repeated, once all else is done. It is not saved. */
  private @Nullable RangeSet overtaken;

  /** Other regions have had the agent's notices for the rules before {@code firstNewRule}. */
  Lookback(
      Rulebook rulebook,
      int agent,
      Task task,
      int firstNewRule,
      RangeSet owed,
      long wholeThroughSeq,
      FoldSink sink) {
    this.rulebook = rulebook;
    this.agent = agent;
    this.task = task;
    this.owed = owed;
    this.sink = sink;
    this.copies = CopiedPlaces.of(rulebook, agent, task, sink);
    this.wholeThroughSeq = wholeThroughSeq;
    this.outOfBoundsEvents = OutOfBoundsEvents.of(rulebook, agent, firstNewRule, sink);
    this.positionTracker =
        new PositionTracker(
            rulebook, agent, outOfBoundsEvents == null ? sink : outOfBoundsEvents.watch);
  }

  Task task() {
    return task;
  }

  boolean isDone() {
    return overtaken != null && overtaken.isEmpty();
  }

  /** Does some of the work and says how much; 0 if the store cannot be read now. */
  int advance(int maxEvents, EventSource source, List<Reducer> reducers, OrderedChecks live) {
    int done = 0;
    if (firstSeq == UNLOCATED) {
      done = locate(source, live) ? maxEvents : 0;
    } else if (!owed.isEmpty()) {
      done = foldOwed(maxEvents, source, reducers, live);
    }
    return owed.isEmpty() ? done + repeatClosures(maxEvents, source, live) : done;
  }

  private int repeatClosures(int maxEvents, EventSource source, OrderedChecks live) {
    if (overtaken == null) {
      doubtUnreported(wholeThroughSeq, Mission.NO_END, live);
      overtaken = RangeSet.of(wholeThroughSeq + 1, live.sealer.nextSeq() - 1);
      positionTracker.handOverDoubts(live.positionTracker, wholeThroughSeq);
    }
    overtaken.removeAll(LogBase.expiredUnder(source.base(agent)));
    EventBatch batch = overtaken.isEmpty() ? null : readFirst(overtaken, maxEvents, source);
    if (batch == null) {
      return 0;
    }
    overtaken.remove(0, batch.lastSeq());
    RareBranch.LOOKBACK_IS_OVERTAKEN.reached();
    batch.events().forEach(positionTracker::acceptClosures);
    return batch.events().size();
  }

  private @Nullable EventBatch readFirst(RangeSet numbers, int maxEvents, EventSource source) {
    long from = numbers.first(0);
    return source.readAtHand(agent, from, Math.min(numbers.last(0), from + maxEvents - 1));
  }

  private int foldOwed(
      int maxEvents, EventSource source, List<Reducer> reducers, OrderedChecks live) {
    LogBase base = source.base(agent);
    if (base != null && owed.first(0) <= base.lastSeq() && skippedSeq < base.lastSeq()) {
      skipTo(base);
      // Another fold may have counted more of those events than are kept.
      reducers.forEach(reducer -> reducer.skippedThrough(base.throughMs()));
      return 1;
    }
    EventBatch batch = readFirst(owed, maxEvents, source);
    if (batch == null) {
      return 0;
    }
    long nextSeq = batch.lastSeq() + 1;
    boolean needsNext = copies != null && owed.contains(nextSeq);
    EventBatch next = needsNext ? source.readAtHand(agent, nextSeq, nextSeq) : null;
    if (needsNext && next == null) {
      return 0;
    }
    owed.remove(0, batch.lastSeq());
    long countsFromMs = rulebook.mission().countsFromMs(agent);
    List<Event> counted = new ArrayList<>(batch.events());
    counted.replaceAll(LateRecord::unwrapped);
    counted.removeIf(event -> event.timeMs() < countsFromMs);
    List<Event> events = batch.events();
    for (int i = 1; i < events.size(); i++) {
      follow(events.get(i - 1), events.get(i), live);
    }
    follow(events.getLast(), next == null ? null : next.first(), live);
    reportAfterService(counted);
    for (Rule rule : rulebook.rules()) {
      if (rule.sinceMsOfPlacesAfter(task.afterChangeNumber) != Mission.NO_END) {
        reducers.get(rule.index()).foldPast(agent, counted, place -> task.adds(rule, place));
      }
    }
    return batch.events().size();
  }

  private void follow(Event event, @Nullable Event next, OrderedChecks live) {
    boolean inOrder = event.seq() > skippedSeq && event.seq() <= wholeThroughSeq;
    if (copies != null) {
      copies.fold(inOrder ? positionTracker.fixCarriedThrough(event.seq() - 1) : null, event, next);
    }
    if (inOrder) {
      if (outOfBoundsEvents != null) {
        outOfBoundsEvents.inspectAgain(
            positionTracker.hasHadFix() ? positionTracker.lastFix() : null, event);
      }
      // The first fix that is read lies before all that matters, and what follows spreads from it.
      if (event.seq() > firstSeq || firstSeq == 1) {
        Mission mission = rulebook.mission();
        doubtUnreported(event.seq() - 1, mission.endOf(mission.windowOf(event.timeMs())), live);
      }
      positionTracker.accept(event);
    }
  }

  /**
   * Asks the last sealed marker which actions nothing reported, from the last fix until that time.
   * Windows that are sealed after the change raise that doubt by themselves.
   */
  private void doubtUnreported(long lastSeq, long untilMs, OrderedChecks live) {
    if (live.unreported.isEmpty() || untilMs <= unreportedUntilMs) {
      return;
    }
    long fixedMs = positionTracker.hasHadFix() ? positionTracker.lastFix().timeMs() : 0;
    long changedMs = rulebook.mission().history().agreesWithUntilMs(task.afterChangeNumber);
    live.unreported.raise(
        new UnlistedActions.Start(lastSeq, positionTracker.anchor(), positionTracker.disproof(), 0),
        Math.max(Math.max(task.sinceMs, fixedMs), unreportedUntilMs),
        Math.min(untilMs, Math.min(changedMs, live.sealer.markedEndMs())));
    unreportedUntilMs = untilMs;
  }

  private void reportAfterService(List<Event> events) {
    Mission mission = rulebook.mission();
    long fromMs = mission.service(agent).leavesMs();
    long reported = -1;
    for (Event event : events) {
      long window = mission.windowOf(event.timeMs());
      if (event.timeMs() >= fromMs
          && event.showsService()
          && RecoveredSpan.of(event) == null
          && window != reported) {
        reported = window;
        sink.breach(
            new Breach(
                agent,
                window,
                Limit.RETIRED,
                List.of(new EventRange(agent, event.seq(), event.seq()))));
      }
    }
  }

  /** The kept events are still owed, for what they prove. The doubt covers all else. */
  private void skipTo(LogBase base) {
    RareBranch.LOOKBACK_MEETS_EXPIRED_EVENTS.reached();
    ExpiredDoubt.raise(rulebook, base, sink);
    for (Event carriedEvent : base.carriedEvents()) {
      if (carriedEvent.seq() >= owed.first(0)
          && carriedEvent.seq() <= wholeThroughSeq
          && !LogBase.isPlaceholder(carriedEvent)) {
        positionTracker.accept(carriedEvent);
      }
    }
    owed.removeAll(base.expiredEvents());
    skippedSeq = base.lastSeq();
  }

  /** Skips to the last fix before anything that can matter; false if it has to wait for a read. */
  private boolean locate(EventSource source, OrderedChecks live) {
    long floor = baseSeq(source, agent);
    if (before < 0) {
      boolean searchable = live.times.isSplitAt(task.sinceMs);
      // Kept events lie between expired ones, where a search would lose its way.
      before = searchable ? Math.min(floor, wholeThroughSeq) : 0;
      after = searchable ? wholeThroughSeq + 1 : 0;
    }
    while (after - before > 1) {
      long middle = (before + after) >>> 1;
      if (!source.isAtHand(agent, middle, middle)) {
        return false;
      }
      EventBatch probe = source.read(agent, middle, middle);
      // What cannot be read may be of any age. If it is needed, the reading waits for its repair.
      if (probe == null || probe.first().timeMs() < task.sinceMs) {
        before = middle;
      } else {
        after = middle;
      }
    }
    after = 0;
    before = Math.min(before, live.positionTracker.firstSeqBlindAt(task.sinceMs));
    for (; before > Math.max(1, floor); before = Math.max(0, before - stepBack), stepBack *= 2) {
      if (!source.isAtHand(agent, before, before)) {
        return false;
      }
      if (isAnchor(source.read(agent, before, before), task.sinceMs)) {
        break;
      }
    }
    firstSeq = before <= floor ? 1 : before;
    if (firstSeq > 1) {
      positionTracker.assume(live.positionTracker.disproof());
    }
    owed.remove(0, firstSeq - 1);
    return true;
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
    out.varint(task.afterChangeNumber).varint(task.throughChangeNumber);
    owed.write(out.varint(task.sinceMs).bool(task.ofBlind).varint(skippedSeq));
    positionTracker.write(null, out.varint(wholeThroughSeq).varint(firstSeq));
  }

  static Lookback read(Rulebook rulebook, int agent, FoldSink sink, ByteReader in) {
    Task task = new Task(in.index(), in.index(), in.varint(), in.bool());
    long skippedSeq = in.varint();
    // A checkpoint does not say which rules were new, and a repeated notice does no harm.
    Lookback read = new Lookback(rulebook, agent, task, 0, RangeSet.read(in), in.varint(), sink);
    read.skippedSeq = skippedSeq;
    read.firstSeq = in.varint();
    read.positionTracker.restore(null, in);
    return read;
  }
}
