package jigsaw.evidence.report;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Report;
import jigsaw.core.stamp.Stamp;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.state.OpenReports;
import jigsaw.wire.Timings;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.SendPacer;
import jigsaw.wire.report.StreamPosition;
import jigsaw.wire.report.ToShard;
import jigsaw.wire.report.ToShard.Prerequisite;

/**
 * This stripe's ordered stream of reports to one shard.
 *
 * <ol>
 *   <li>All that the folds give waits in {@link Batches}, where it merges.
 *   <li>What may prove a Violation also leaves at once, by the {@link UrgentChannel}.
 *   <li>A batch leaves as numbered reports, as far as the shard's credit allows.
 *   <li>A report is kept, and resent, until the shard has committed it.
 * </ol>
 */
public final class ReportStream {
  /** A shard takes a report in one step, which an urgent fact may have to wait for. */
  private static final int MOST_REPORT_ITEMS = 128;

  private static final int LEAST_REPORT_ITEMS = 32;

  /** Until the shard's first acknowledgement. It is small, as a whole region may begin at once. */
  private static final int FIRST_CREDIT = 1024;

  // These bound the memory, whatever the credit.
  private static final int WINDOW_REPORTS = 256;
  private static final long WINDOW_BYTES = 2 << 20;

  /**
   * What is resent at first, since every stripe resends to a slow leader at once. Each round that
   * arrives quadruples it.
   */
  private static final long FIRST_RESEND_BYTES = 16 << 10;

  private static final long FIRST_PATIENCE_MS = 200;
  private static final long LAST_PATIENCE_MS = 800;

  /** Reports that wait for longer than this with no acknowledgement at all are worth a probe. */
  private static final long LATE_MS = 75;

  private static final long CLAIM_EVERY_MS = 1000;

  /** A shard is behind while something has waited this long for credit, or for its commit. */
  private static final long BEHIND_MS = 1000;

  private static final long BEHIND_BATCH_MS = 500;

  /** Outboxes over their bound are given up once the shard has acknowledged nothing for so long. */
  private static final long STALLED_MS = 5000;

  private record Sent(
      long number, long sentMs, Report report, List<Prerequisite> prerequisites, byte[] message) {}

  final Batches batches;
  final LeaderRoute route;

  private final StripeContext stripe;
  private final UrgentChannel urgent;
  private final SendPacer pacer = new SendPacer();
  private final Deque<Sent> unacknowledged = new ArrayDeque<>();

  /** The report that was last encoded. */
  private final ByteWriter body = new ByteWriter(256);

  /** What the shard must have committed before it takes the next report. */
  private final List<Prerequisite> prerequisites = new ArrayList<>();

  private long unacknowledgedBytes;
  private long unacknowledgedWeight;
  private int credit = FIRST_CREDIT;
  private long hotDueMs = Long.MAX_VALUE;
  private long heardMs = Long.MIN_VALUE / 2;
  private long stream;
  private long replaces = ToShard.NO_STREAM;
  private long nextNumber = 1;
  private long patienceMs = FIRST_PATIENCE_MS;
  private long resendAtMs;

  /**
   * Reports through {@code missedThrough} may be lost; those through {@code resentThrough} have
   * gone again.
   */
  private long missedThrough;

  private long resentThrough;
  private long resendBytes = FIRST_RESEND_BYTES;
  private boolean hurried;
  private long lastBatchNumber;
  private long lastBatchMs = Long.MIN_VALUE / 2;
  private final int maxWaitingItems;
  private StreamPosition committed = StreamPosition.NONE;
  private long claimAtMs = Long.MIN_VALUE;
  private long progressMs;
  private long ackedMs = Long.MIN_VALUE / 2;
  private long newLeaderMs = Long.MIN_VALUE;
  private boolean overflowed;
  private boolean probeDue;
  private long lastSentMs = Long.MIN_VALUE;

  /** When the latest committed report was first sent. */
  private long committedSentMs = Long.MIN_VALUE;

  ReportStream(
      StripeContext stripe,
      WindowRanks windows,
      int shard,
      List<Integer> members,
      int maxWaitingItems) {
    this.stripe = stripe;
    this.maxWaitingItems = maxWaitingItems;
    batches = new Batches(windows);
    route = new LeaderRoute(stripe, shard, members);
    urgent = new UrgentChannel(windows);
    stream = newStream();
  }

  private long newStream() {
    return stripe.random().nextLong() | 1;
  }

  /** Has a fact that is in a batch also leave with the next {@link #send}. */
  void sendAhead(Fact fact) {
    urgent.add(fact);
  }

  void sendAhead(Breach breach) {
    urgent.add(breach);
  }

  /** Goes on from where another stream was. Whatever is given later builds on that. */
  void inherit(OpenReports.OfShard other) {
    other.committed().forEach(needed -> addUnlessImplied(prerequisites, needed));
    other.uncommitted().forEach(batches.open()::addAll);
  }

  private static void addUnlessImplied(List<Prerequisite> all, Prerequisite added) {
    StreamPosition position = added.position();
    if (!position.equals(StreamPosition.NONE)
        && all.stream().noneMatch(held -> held.position().includes(position))) {
      all.removeIf(held -> position.includes(held.position()));
      all.add(added);
    }
  }

  /** All that this stream takes the shard to have committed. */
  private List<Prerequisite> assumed() {
    List<Prerequisite> all = new ArrayList<>(prerequisites);
    addUnlessImplied(all, new Prerequisite(stripe.peers().self(), committed));
    unacknowledged.forEach(sent -> sent.prerequisites.forEach(one -> addUnlessImplied(all, one)));
    return all;
  }

  /** Sends a report, if need be an empty one, unless one has left since then. */
  public void probe(long sinceMs) {
    probeDue |= lastSentMs < sinceMs;
    send();
  }

  public boolean hasCommittedSentFrom(long sinceMs) {
    return committedSentMs >= sinceMs;
  }

  /** Whether the shard seems not to take this stream's reports. */
  boolean isLate() {
    return overflowed || hasWaited(LATE_MS);
  }

  /** The age of the oldest report that is not committed. A slow link shows only in this. */
  long commitWaitMs() {
    return unacknowledged.isEmpty() ? 0 : stripe.nowMs() - unacknowledged.getFirst().sentMs();
  }

  /** Brings the next batch forward to the first tick at which the last one is committed. */
  void hurryBatch() {
    hurried = true;
  }

  /** Whether commits are so late that the shard's hints are out of date. */
  boolean isShardBehind() {
    return commitWaitMs() > BEHIND_MS;
  }

  /** How long the oldest of what is due has waited for the shard, or 0 while that keeps up. */
  public long lagMs() {
    long waitMs = Math.max(commitWaitMs(), batches.overdueMs(stripe.nowMs()));
    return waitMs > BEHIND_MS ? waitMs : 0;
  }

  public long uncommittedItems() {
    return batches.size() + unacknowledgedWeight;
  }

  /** A shard that is slow gets fewer, so that more facts have merged before it must take them. */
  void sendRoutineBatch() {
    long slownessMs = Math.max(lagMs(), pacer.slownessMs(commitWaitMs()));
    if (stripe.nowMs() - lastBatchMs >= Math.min(slownessMs, BEHIND_BATCH_MS)) {
      sendBatch();
    }
  }

  void sendBatch() {
    lastBatchMs = stripe.nowMs();
    hurried = false;
    batches.release(lastBatchMs);
    send();
  }

  /** Sends what is urgent, and then what is due, as far as the credit allows. */
  void send() {
    if (overflowed) {
      return;
    }
    sendUrgent();
    while (batches.hasDue() && unacknowledgedWeight < credit && hasRoom()) {
      lastBatchNumber = nextNumber;
      // With several in flight, the shard has one at hand while another is acknowledged.
      int items = Math.clamp(credit / 4, LEAST_REPORT_ITEMS, MOST_REPORT_ITEMS);
      Report report = encode(items, batches::take, batches::putBack);
      stripe.count(Counters.Name.FACTS_REPORTED, report.facts().size());
      sendNumbered(report);
    }
    probeDue |= urgent.isShortOfRoom() && urgent.awaitsReport(nextNumber);
    // A probe behind other reports would only lengthen the line that it is meant to measure.
    if (probeDue && unacknowledged.size() < 2) {
      sendNumbered(encode(1, _ -> Report.of(List.of()), _ -> {}));
    }
  }

  private boolean hasRoom() {
    return unacknowledged.size() < WINDOW_REPORTS && unacknowledgedBytes < WINDOW_BYTES;
  }

  /** A cluster that is not finalized yet takes these only as numbered reports. */
  private void sendUrgent() {
    boolean unordered = ToShard.hasUrgentTopic();
    int unconfirmed = unordered ? urgent.unconfirmedMessages() : unacknowledged.size();
    if (!urgent.hasDue() || !pacer.maySend(unconfirmed, commitWaitMs(), stripe.nowMs())) {
      return;
    }
    pacer.onSent(stripe.nowMs());
    while (urgent.hasDue() && (unordered || hasRoom())) {
      Report report = encode(UrgentChannel.MESSAGE_ITEMS, urgent::take, urgent::addAll);
      stripe.count(Counters.Name.URGENT_BYTES_TO_MISSION_TIER, body.size());
      if (unordered) {
        int version = stripe.mission().version();
        ToShard message = new ToShard.Urgent(stripe.index(), assumed(), version, body.toBytes());
        route.sendUrgent(route.leader(), message.toBytes());
        urgent.onSent(report, nextNumber);
      } else {
        sendNumbered(report);
      }
    }
  }

  /** Takes a report of up to so many items that fits a message, and leaves it in {@link #body}. */
  private Report encode(int mostItems, IntFunction<Report> take, Consumer<Report> putBack) {
    for (int items = mostItems; ; items /= 2) {
      Report report = take.apply(items);
      body.clear();
      int coverageBytes = report.write(body);
      if (body.size() <= ToShard.MAX_BODY_BYTES || items == 1) {
        Stamp.REPORTED.facts(stripe.mission(), report.facts());
        stripe.count(Counters.Name.COVERAGE_BYTES_TO_MISSION_TIER, coverageBytes);
        return report;
      }
      putBack.accept(report);
    }
  }

  private void sendNumbered(Report encoded) {
    List<Prerequisite> needed = List.copyOf(prerequisites);
    prerequisites.clear();
    probeDue = false;
    lastSentMs = stripe.nowMs();
    unacknowledgedWeight += encoded.weight();
    byte[] message =
        new ToShard.Numbered(
                stripe.index(),
                stream,
                committed.stream() == stream ? ToShard.NO_STREAM : replaces,
                needed,
                nextNumber,
                stripe.mission().version(),
                body.toBytes(),
                unacknowledgedWeight >= credit && batches.hasDue())
            .toBytes();
    if (unacknowledged.isEmpty()) {
      progressMs = lastSentMs;
      resendAtMs = lastSentMs + patienceMs;
    }
    unacknowledged.add(new Sent(nextNumber++, lastSentMs, encoded, needed, message));
    unacknowledgedBytes += message.length;
    stripe.count(Counters.Name.REPORTS, 1);
    route.send(message);
  }

  /** Any message of the shard has come. */
  void onHeard() {
    heardMs = stripe.nowMs();
  }

  void onHot() {
    hotDueMs = stripe.nowMs() + Timings.DEAD_MS;
  }

  /** Whether its reports wait and no member of the shard is heard, which no load explains. */
  boolean isCutOff() {
    return hasWaited(Timings.DEAD_MS) && stripe.nowMs() - heardMs > Timings.DEAD_MS;
  }

  void onAck(int from, FromShard.Ack ack) {
    route.onAck(from);
    ackedMs = stripe.nowMs();
    if (ack.stream() != stream) {
      return;
    }
    credit = Math.max(LEAST_REPORT_ITEMS, ack.credit());
    urgent.onCommitted(ack.through(), credit);
    while (!unacknowledged.isEmpty() && unacknowledged.getFirst().number() <= ack.through()) {
      Sent sent = unacknowledged.removeFirst();
      committed = new StreamPosition(stream, sent.number());
      committedSentMs = sent.sentMs();
      progressMs = stripe.nowMs();
      if (sent.sentMs() >= newLeaderMs) {
        pacer.onConfirmed(progressMs - sent.sentMs());
      }
      unacknowledgedBytes -= sent.message().length;
      unacknowledgedWeight -= sent.report().weight();
      // While it resends, a shorter patience would end each round to a distant leader too soon.
      patienceMs = ack.through() < missedThrough ? patienceMs : FIRST_PATIENCE_MS;
      resendAtMs = stripe.nowMs() + patienceMs;
    }
    // What the leader holds needs no resending, however long it takes to commit.
    long heldThrough = ack.through() + ack.queued();
    if (heldThrough >= resentThrough) {
      resendBytes = Math.clamp(4 * resendBytes, FIRST_RESEND_BYTES, WINDOW_BYTES);
      resendAfter(heldThrough);
    }
    send();
  }

  void onLeader(int from, FromShard.Leader news) {
    // A leader that is only slow answers in the end, and no other way would be quicker.
    long allowedMs = LeaderRoute.DETOUR_AFTER_MS + 2 * pacer.slownessMs(0);
    boolean answers = stripe.nowMs() - ackedMs <= allowedMs + patienceMs - FIRST_PATIENCE_MS;
    follow(route.onLeader(from, news, hasWaited(allowedMs) && (ackedMs <= progressMs || !answers)));
  }

  void onEcho(int from, FromShard.Echo echo) {
    follow(route.onEcho(from, echo));
  }

  private void follow(LeaderRoute.Change change) {
    if (change == LeaderRoute.Change.LEADER) {
      // A shard that has lost its log should hear so before it decides anything.
      claimAtMs = Long.MIN_VALUE;
      newLeaderMs = stripe.nowMs();
      pacer.reset();
    }
    if (change != LeaderRoute.Change.NONE) {
      patienceMs = FIRST_PATIENCE_MS;
      urgent.takeBackUnconfirmed();
      sendUrgent();
      resend(change == LeaderRoute.Change.LEADER ? FIRST_RESEND_BYTES : 1);
    }
  }

  /** Opens a new stream if the shard has refused this one; then all coverage must be sent anew. */
  boolean reopen(FromShard.UnknownStream refusal) {
    if (refusal.stream() != stream) {
      return false;
    }
    renew();
    replaces = refusal.held();
    return true;
  }

  /** Goes on with all its state on a new stream, at which the shard forgets its coverage. */
  void renew() {
    List<Prerequisite> assumed = assumed();
    prerequisites.clear();
    prerequisites.addAll(assumed);
    unacknowledged.forEach(sent -> batches.open().addAll(sent.report()));
    batches.dropCoverage();
    urgent.takeBackUnconfirmed();
    openNewStream();
  }

  /** Forgets all that it was given, and opens a new stream. */
  void restart() {
    dropWaiting();
    overflowed = false;
    openNewStream();
  }

  private void openNewStream() {
    unacknowledged.clear();
    unacknowledgedBytes = 0;
    unacknowledgedWeight = 0;
    committed = StreamPosition.NONE;
    lastSentMs = Long.MIN_VALUE;
    replaces = nextNumber > 1 ? stream : replaces;
    stream = newStream();
    nextNumber = 1;
    lastBatchNumber = 0;
    missedThrough = 0;
    resentThrough = 0;
  }

  /** Whether the shard has lost what this stream builds on. */
  boolean isLost(FromShard.Forgotten news) {
    return assumed().stream().anyMatch(one -> one.position().equals(news.claimed()));
  }

  /** Whether state has been dropped. Nothing more is sent, and nothing may be saved. */
  boolean overflowed() {
    return overflowed;
  }

  /** Whether the shard is back after an overflow, so that what was dropped must be folded again. */
  public boolean awaitsRefold() {
    return overflowed && unacknowledged.isEmpty();
  }

  /** How much waits for a shard that is taking it. What waits for a stalled one is dropped. */
  int waitingCount() {
    return hasWaited(STALLED_MS) ? 0 : batches.size();
  }

  private boolean hasWaited(long ms) {
    return !unacknowledged.isEmpty() && stripe.nowMs() - progressMs > ms;
  }

  OpenReports.OfShard open() {
    return new OpenReports.OfShard(assumed(), uncommitted());
  }

  private void dropWaiting() {
    urgent.takeBackUnconfirmed();
    urgent.dropWaiting();
    batches.clear();
    prerequisites.clear();
  }

  /** All partial state that is not known to be committed. Coverage is left to the folds. */
  private List<Report> uncommitted() {
    return Stream.concat(unacknowledged.stream().map(Sent::report), batches.peek().stream())
        .map(report -> new Report(report.facts(), report.doubts(), report.breaches(), List.of()))
        .filter(report -> !report.isEmpty())
        .toList();
  }

  void tick() {
    if (hurried
        && pacer.slownessMs(commitWaitMs()) == 0
        && (unacknowledged.isEmpty() || unacknowledged.getFirst().number() > lastBatchNumber)) {
      sendBatch();
    }
    overflowed |= batches.size() > maxWaitingItems && hasWaited(STALLED_MS);
    if (overflowed) {
      dropWaiting();
    }
    // Urgent facts that have found no room are not worth keeping once their batch is committed.
    if ((batches.size() == 0 && unacknowledged.isEmpty())
        || urgent.waitingItems() > maxWaitingItems) {
      urgent.dropWaiting();
    }
    if (urgent.awaitsReport(nextNumber)) {
      // Only a report that stays unacknowledged tells the standbys that urgent facts may be lost.
      probe(Long.MAX_VALUE);
    }
    send();
    route.tick(commitWaitMs());
    if (stripe.nowMs() > hotDueMs) {
      // With nothing to report it would not notice a cut, and would miss the event requests.
      hotDueMs = Long.MAX_VALUE;
      if (unacknowledged.isEmpty() && !committed.equals(StreamPosition.NONE)) {
        probe(stripe.nowMs());
      }
    }
    if (stripe.nowMs() >= claimAtMs) {
      claimAtMs = stripe.nowMs() + CLAIM_EVERY_MS;
      // On the urgent topic, so that its connection is ready for the first fact.
      for (Prerequisite one : assumed()) {
        route.sendUrgent(route.leader(), new ToShard.Claim(stripe.index(), one).toBytes());
      }
    }
    if (unacknowledged.isEmpty() || stripe.nowMs() < resendAtMs) {
      return;
    }
    patienceMs = Math.min(2 * patienceMs, LAST_PATIENCE_MS);
    // The leader is more likely slow than cut off. Its answer to one report says what it lacks.
    resend(1);
    route.sendToOthers(unacknowledged.getFirst().message());
  }

  private void resend(long firstBytes) {
    resendAtMs = stripe.nowMs() + patienceMs;
    missedThrough = nextNumber - 1;
    resendBytes = firstBytes;
    resendAfter(0);
  }

  private void resendAfter(long heldThrough) {
    long bytes = 0;
    for (Sent sent : unacknowledged) {
      if (sent.number() > missedThrough || bytes >= resendBytes) {
        return;
      }
      if (sent.number() > heldThrough) {
        stripe.count(Counters.Name.RESENT_BYTES_TO_MISSION_TIER, sent.message().length);
        route.send(sent.message());
        bytes += sent.message().length;
        resentThrough = sent.number();
      }
    }
  }
}
