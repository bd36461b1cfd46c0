package jigsaw.shard.commit;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Near;
import jigsaw.core.report.Report;
import jigsaw.core.spec.Mission;
import jigsaw.decide.extension.ConclusionPolicy;
import jigsaw.decide.region.state.Import;
import jigsaw.host.Loop;
import jigsaw.shard.state.Source;
import jigsaw.wire.report.ToShard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What enters a shard under one leader, and in what order.
 *
 * <ol>
 *   <li>A stripe sends numbered reports only on {@link ReportCredit}. They are read a few at a
 *       time, and {@link ReportSequencer} puts them in order. Urgent facts come beside them, with
 *       no order.
 *   <li>{@link Lookahead} weighs each live fact as it arrives, urgent ones first. One that would
 *       show a Violation gets an entry at once.
 *   <li>All input waits in {@link RoutineQueue} for a slice, which takes urgent facts first.
 *   <li>Once a slice is committed, its reports are acknowledged, with the stripe's new credit.
 * </ol>
 */
final class Admission {
  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

  /** So much of the reports is read between two looks at the sockets. It is about 150 facts. */
  private static final int READ_BYTES = 1024;

  private static final int MOST_UNREAD_BYTES = 64 << 20;

  // What a message costs the leader before it is decided, for the simulation's count.
  private static final int MESSAGE_UNITS = 8;
  private static final int READ_PER_UNIT = 4;

  private record Unread(Source source, ToShard.Numbered sent) {
    int bytes() {
      return sent.report().length + ReportSequencer.OVERHEAD_BYTES;
    }
  }

  final RoutineQueue routine;

  private final Lookahead lookahead;
  private final LeaderState state;
  private final Loop loop;
  private final InputReader input;
  private final ReportCredit credit;
  private final ReportSequencer sequencer;
  private final Deque<Unread> unread = new ArrayDeque<>();
  private long unreadBytes;
  private int bytesLeftToRead = READ_BYTES;
  private long inFlightWeight;

  /** The shard's time at the latest arrival. */
  private long nowMs;

  Admission(int shard, LeaderState state, Stripes stripes, Loop loop, Lookahead lookahead) {
    this.state = state;
    this.loop = loop;
    input = new InputReader(state);
    this.lookahead = lookahead;
    routine = new RoutineQueue(state);
    credit = new ReportCredit(state.pace(), loop.monotonicNanos());
    sequencer = new ReportSequencer(shard, input, state, stripes, credit, this::takeInOrder);
  }

  /** One acknowledgement can bring a whole credit of reports, so most of a burst is read later. */
  void offer(Source source, ToShard.Numbered sent, long timeMs) {
    Unread arrived = new Unread(source, sent);
    if (unread.isEmpty() && bytesLeftToRead > 0) {
      read(arrived, timeMs);
    } else if (unreadBytes < MOST_UNREAD_BYTES) {
      // A stripe sends again what is dropped here. Credit keeps an honest one far below the bound.
      unread.add(arrived);
      unreadBytes += arrived.bytes();
    }
  }

  boolean hasUnread() {
    return !unread.isEmpty();
  }

  /** Reads a few reports, or lets as many be read on their arrival. */
  void readSome(long timeMs) {
    bytesLeftToRead = READ_BYTES;
    while (hasUnread() && bytesLeftToRead > 0) {
      Unread next = unread.remove();
      unreadBytes -= next.bytes();
      try {
        read(next, timeMs);
      } catch (MalformedException e) {
        LOG.warn("dropped a report from node {}: {}", next.source.node(), e.getMessage());
      }
    }
  }

  private void read(Unread next, long timeMs) {
    nowMs = timeMs;
    bytesLeftToRead -= next.bytes();
    credit.onReport(next.source, next.sent.wantsCredit(), loop.monotonicNanos());
    sequencer.offer(next.source, next.sent);
  }

  void offer(ToShard.Urgent sent, long timeMs) {
    nowMs = timeMs;
    if (!sent.prerequisites().stream().allMatch(needed -> has(sent.stripe(), needed))) {
      return;
    }
    Report news = newsIn(input.report(sent));
    if (!news.isEmpty()) {
      lookahead.addUrgent(news, routine.addAhead(news, nowMs), nowMs);
      // The lookahead does not judge earlier windows, so such a fact must not linger.
      long presentMs = mission().startOf(mission().windowOf(nowMs));
      if (hasForOthers(news.facts())
          || news.facts().stream().anyMatch(fact -> fact.throughMs() < presentMs)) {
        routine.dueBy(0);
      }
    }
  }

  void offer(Import part, long timeMs) {
    // The other region has given it its turn already, and nothing says which facts were urgent.
    lookahead.addUrgent(part.report(), routine.add(part, timeMs), timeMs);
  }

  /** Whether the shard has committed that much of a stream. */
  boolean has(int stripe, ToShard.Prerequisite needed) {
    return sequencer.has(stripe, needed);
  }

  RoutineQueue.Slice takeSlice(long timeMs, long quickestCommitNanos) {
    RoutineQueue.Slice slice = routine.take(timeMs, quickestCommitNanos);
    inFlightWeight += slice.weight();
    long heldWeight = inFlightWeight + routine.waitingItems();
    routine.noteBacklog(credit.holdsStripesBack(heldWeight, loop.monotonicNanos()), timeMs);
    credit.onSlice(slice.weight(), inFlightWeight, !routine.hasReports(), loop.monotonicNanos());
    return slice;
  }

  void committed(RoutineQueue.Slice slice) {
    inFlightWeight -= slice.weight();
    sequencer.onCommitted(slice.reports());
    if (!slice.reports().isEmpty()) {
      loop.execute(sequencer::acknowledgeCommitted);
    }
  }

  private void takeInOrder(ReportSequencer.Waiting arrived) {
    Report news = newsIn(arrived.report().report());
    lookahead.add(news, routine.add(arrived.with(news), nowMs), nowMs);
    if (hasForOthers(news.facts())) {
      routine.dueBy(0);
    }
  }

  private Report newsIn(Report report) {
    loop.worked(MESSAGE_UNITS + report.weight() / READ_PER_UNIT);
    return state.latestDecider().view().withoutKnown(report);
  }

  /**
   * Only the shard with all of a place's evidence can tell what is urgent, and it hears of commits.
   */
  private boolean hasForOthers(List<Fact> facts) {
    ConclusionPolicy policy = state.latestDecider().border();
    return facts.stream()
        .anyMatch(fact -> !(fact instanceof Near) && !policy.mayClearAt(fact.rule(), fact.place()));
  }

  private Mission mission() {
    return state.config().rules().mission();
  }
}
