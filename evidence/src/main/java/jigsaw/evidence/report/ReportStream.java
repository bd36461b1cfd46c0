package jigsaw.evidence.report;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.stamp.Stamp;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.state.OpenReports;
import jigsaw.wire.Timings;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.StreamPosition;
import jigsaw.wire.report.ToShard;
import jigsaw.wire.report.ToShard.Prerequisite;

/**
 * This stripe's ordered stream of reports to one shard. A report is kept until the shard has
 * committed it. While the window is full, state waits and coalesces in the outboxes.
 */
public final class ReportStream {
  private static final int REPORT_ITEMS = 2048;

  /** A shard takes a report in one step, and one doubt may cost it milliseconds. */
  private static final int REPORT_DOUBTS = 32;

  private static final int WINDOW_REPORTS = 128;
  private static final long WINDOW_BYTES = 2 << 20;

  /**
   * What is resent at first, since every stripe resends to a slow leader at once. Each round that
   * is committed quadruples it.
   */
  private static final long FIRST_RESEND_BYTES = 16 << 10;

  private static final long FIRST_PATIENCE_MS = 200;
  private static final long LAST_PATIENCE_MS = 800;

  /** Reports that wait for longer than this with no acknowledgement at all are worth a probe. */
  private static final long LATE_MS = 75;

  private static final long TERM_MEMORY_MS = 3000;

  private static final long CLAIM_EVERY_MS = 1000;

  /** Reports that make no progress for this long try another way to the leader. */
  private static final long DETOUR_AFTER_MS = 500;

  /** Reports that wait this long for a slow leader, whichever way they take, draw a complaint. */
  private static final long COMPLAIN_AFTER_MS = 1000;

  /** Then the direct way gets another chance. */
  private static final long RELAY_FOR_MS = 30_000;

  /** A shard is behind while a report has waited this long for its commit. */
  private static final long BEHIND_MS = 1000;

  private static final long BEHIND_BATCH_MS = 500;

  private static final int DIRECT = -1;

  /** Outboxes over their bound are given up once the shard has acknowledged nothing for so long. */
  private static final long STALLED_MS = 5000;

  private record Sent(
      long number, long sentMs, Report report, List<Prerequisite> prerequisites, byte[] message) {}

  /** What leaves at the end of the present task. It never holds coverage. */
  final ReportOutbox urgent = new ReportOutbox();

  /** What leaves with the next batch, and only once {@link #urgent} is empty. */
  final ReportOutbox lazy = new ReportOutbox();

  private final StripeContext stripe;
  private final String topic;
  private final String complaintTopic;
  private final Deque<Sent> unacknowledged = new ArrayDeque<>();
  private final ByteWriter body = new ByteWriter(256);

  /** What the shard must have committed before it takes the next report. */
  private final List<Prerequisite> prerequisites = new ArrayList<>();

  private long unacknowledgedBytes;
  private List<Integer> members;
  private int leader;
  private long term;
  private long termHeardMs;

  /** The member through which it reaches the leader, and when it last chose its way. */
  private int relay = DIRECT;

  private final MemberLinks links = new MemberLinks();

  /** Whether it keeps to a relay until the leader's own link is prompt again. */
  private boolean leaderIsSlow;

  private long leaderSlowMs = Long.MIN_VALUE / 2;

  private long routedMs = Long.MIN_VALUE / 2;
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
  private boolean batchDue;
  private boolean hurried;
  private long lastBatchNumber;
  private long lastBatchMs = Long.MIN_VALUE / 2;
  private final int maxWaitingItems;
  private StreamPosition committed = StreamPosition.NONE;
  private long claimAtMs = Long.MIN_VALUE;
  private long progressMs;
  private boolean overflowed;
  private boolean probeDue;
  private long lastSentMs = Long.MIN_VALUE;

  /** When the latest committed report was first sent. */
  private long committedSentMs = Long.MIN_VALUE;

  ReportStream(StripeContext stripe, int shard, List<Integer> members, int maxWaitingItems) {
    this.stripe = stripe;
    this.maxWaitingItems = maxWaitingItems;
    this.topic = ToShard.topic(shard);
    this.complaintTopic = ToShard.complaintTopic(shard);
    this.members = members;
    this.leader = members.getFirst();
    this.stream = newStream();
  }

  private long newStream() {
    return stripe.random().nextLong() | 1;
  }

  void setMembers(List<Integer> newMembers) {
    members = newMembers;
  }

  /** Goes on from where another stream was. Whatever is given later builds on that. */
  void inherit(OpenReports.OfShard other) {
    other.committed().forEach(needed -> addUnlessImplied(prerequisites, needed));
    other.uncommitted().forEach(lazy::addAll);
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

  boolean isShardBehind() {
    return commitWaitMs() > BEHIND_MS;
  }

  /** A shard that is behind gets fewer, so that more facts have merged before it must take them. */
  void sendRoutineBatch() {
    if (!isShardBehind() || stripe.nowMs() - lastBatchMs >= BEHIND_BATCH_MS) {
      sendBatch();
    }
  }

  void sendBatch() {
    lastBatchMs = stripe.nowMs();
    hurried = false;
    batchDue = true;
    send();
  }

  /** Sends what is due, as far as the window allows. */
  void send() {
    while (!overflowed
        && unacknowledged.size() < WINDOW_REPORTS
        && unacknowledgedBytes < WINDOW_BYTES) {
      if (!urgent.isEmpty() || probeDue) {
        sendNext(urgent, true);
      } else if (batchDue && !lazy.isEmpty()) {
        lastBatchNumber = nextNumber;
        sendNext(lazy, false);
      } else {
        batchDue = false;
        return;
      }
    }
  }

  private void sendNext(ReportOutbox outbox, boolean isUrgent) {
    int items = outbox.doubtCount() > REPORT_DOUBTS ? REPORT_DOUBTS : REPORT_ITEMS;
    Report report = outbox.take(items);
    body.clear();
    int coverageBytes = report.write(body);
    while (body.size() > ToShard.MAX_BODY_BYTES && items > 1) {
      outbox.addAll(report);
      items /= 2;
      report = outbox.take(items);
      body.clear();
      coverageBytes = report.write(body);
    }
    List<Prerequisite> needed = List.copyOf(prerequisites);
    prerequisites.clear();
    probeDue = false;
    lastSentMs = stripe.nowMs();
    int version = stripe.mission().version();
    byte[] message =
        new ToShard.Numbered(
                stripe.index(),
                stream,
                committed.stream() == stream ? ToShard.NO_STREAM : replaces,
                needed,
                nextNumber,
                version,
                body.toBytes())
            .toBytes();
    if (unacknowledged.isEmpty()) {
      progressMs = stripe.nowMs();
      resendAtMs = stripe.nowMs() + patienceMs;
    }

    unacknowledged.add(new Sent(nextNumber++, stripe.nowMs(), report, needed, message));
    unacknowledgedBytes += message.length;
    Stamp.REPORTED.facts(stripe.mission(), report.facts());
    stripe.count(Counters.Name.REPORTS, 1);
    stripe.count(Counters.Name.FACTS_REPORTED, report.facts().size());
    stripe.count(Counters.Name.COVERAGE_BYTES_TO_MISSION_TIER, coverageBytes);
    stripe.count(Counters.Name.URGENT_BYTES_TO_MISSION_TIER, isUrgent ? message.length : 0);
    transmit(leader, message);
  }

  /** What is for the leader, or answers it, goes through the relay if there is one. */
  void transmit(int node, byte[] message) {
    if (relay != DIRECT && (node == leader || node == relay)) {
      int self = stripe.peers().self();
      transmitDirectly(relay, new ToShard.Relayed(stripe.index(), self, message).toBytes());
    } else {
      transmitDirectly(node, message);
    }
  }

  private void transmitDirectly(int node, byte[] message) {
    if (stripe.peers().send(node, topic, message)) {
      stripe.count(Counters.Name.BYTES_TO_MISSION_TIER, message.length);
    }
  }

  private byte[] again(Sent sent) {
    stripe.count(Counters.Name.RESENT_BYTES_TO_MISSION_TIER, sent.message().length);
    return sent.message();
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
    if (from == leader && !leaderIsSlow) {
      // The leader answers by the way on which it last heard this stripe.
      relay = DIRECT;
    }
    if (ack.stream() != stream) {
      return;
    }
    while (!unacknowledged.isEmpty() && unacknowledged.getFirst().number() <= ack.through()) {
      committed = new StreamPosition(stream, unacknowledged.getFirst().number());
      committedSentMs = unacknowledged.getFirst().sentMs();
      progressMs = stripe.nowMs();
      unacknowledgedBytes -= unacknowledged.removeFirst().message().length;
      // While it resends, a shorter patience would end each round to a distant leader too soon.
      patienceMs = ack.through() < missedThrough ? patienceMs : FIRST_PATIENCE_MS;
      resendAtMs = stripe.nowMs() + patienceMs;
    }
    if (ack.through() >= resentThrough) {
      resendBytes = Math.min(4 * resendBytes, WINDOW_BYTES);
      resendSome();
    }
    send();
  }

  void onLeader(int from, FromShard.Leader news) {
    long nowMs = stripe.nowMs();
    if (news.node() == FromShard.Leader.NOBODY
        || (news.term() < term && nowMs - termHeardMs < TERM_MEMORY_MS)) {
      return;
    }
    termHeardMs = nowMs;
    if (news.term() != term || news.node() != leader) {
      term = news.term();
      leader = news.node();
      leaderIsSlow = false;
      // A shard that has lost its log should hear so before it decides anything.
      claimAtMs = Long.MIN_VALUE;
      route(DIRECT);
    } else if (from != leader
        && from != relay
        && hasWaited(DETOUR_AFTER_MS)
        && nowMs - routedMs > DETOUR_AFTER_MS) {
      // That member hears both this stripe and the leader.
      route(from);
    }
  }

  void onEcho(int from, FromShard.Echo echo) {
    long nowMs = stripe.nowMs();
    if (!links.onEcho(from, echo.sentMs(), nowMs)) {
      return;
    }
    if (from == leader) {
      relay = leaderIsSlow ? DIRECT : relay;
      leaderIsSlow = false;
    } else if (links.isSlow(leader, nowMs)) {
      leaderIsSlow = true;
      leaderSlowMs = nowMs;
      if (relay == DIRECT || links.isSlow(relay, nowMs)) {
        route(from);
      }
    }
  }

  private void route(int via) {
    relay = via;
    routedMs = stripe.nowMs();
    patienceMs = FIRST_PATIENCE_MS;
    resend();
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
    OpenReports.OfShard now = open();
    boolean incomplete = overflowed;
    restart();
    inherit(now);
    overflowed = incomplete;
  }

  /** Forgets all that it was given, and opens a new stream. */
  void restart() {
    unacknowledged.clear();
    unacknowledgedBytes = 0;
    dropWaiting();
    committed = StreamPosition.NONE;
    lastSentMs = Long.MIN_VALUE;
    overflowed = false;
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
    return hasWaited(STALLED_MS) ? 0 : urgent.size() + lazy.size();
  }

  private boolean hasWaited(long ms) {
    return !unacknowledged.isEmpty() && stripe.nowMs() - progressMs > ms;
  }

  OpenReports.OfShard open() {
    return new OpenReports.OfShard(assumed(), uncommitted());
  }

  private void dropWaiting() {
    urgent.take(urgent.size());
    lazy.take(lazy.size());
    prerequisites.clear();
  }

  /** All partial state that is not known to be committed. Coverage is left to the folds. */
  private List<Report> uncommitted() {
    return Stream.concat(
            unacknowledged.stream().map(Sent::report), Stream.of(urgent.peek(), lazy.peek()))
        .map(report -> new Report(report.facts(), report.doubts(), report.breaches(), List.of()))
        .filter(report -> !report.isEmpty())
        .toList();
  }

  void tick() {
    if (hurried
        && (unacknowledged.isEmpty() || unacknowledged.getFirst().number() > lastBatchNumber)) {
      sendBatch();
    }
    overflowed |= urgent.size() + lazy.size() > maxWaitingItems && hasWaited(STALLED_MS);
    if (overflowed) {
      dropWaiting();
    }
    if (stripe.nowMs() - routedMs > RELAY_FOR_MS && !leaderIsSlow) {
      relay = DIRECT;
    }
    if ((leaderIsSlow || commitWaitMs() > DETOUR_AFTER_MS) && links.beginRound(stripe.nowMs())) {
      byte[] echo = new ToShard.Echo(stripe.index(), stripe.nowMs()).toBytes();
      members.forEach(member -> transmitDirectly(member, echo));
      if (commitWaitMs() > COMPLAIN_AFTER_MS && stripe.nowMs() - leaderSlowMs < commitWaitMs()) {
        stripe.peers().send(leader, complaintTopic, new byte[1]);
      }
    }
    if (stripe.nowMs() > hotDueMs) {
      // With nothing to report it would not notice a cut, and would miss the event requests.
      hotDueMs = Long.MAX_VALUE;
      if (unacknowledged.isEmpty() && !committed.equals(StreamPosition.NONE)) {
        probe(stripe.nowMs());
      }
    }
    if (stripe.nowMs() >= claimAtMs) {
      claimAtMs = stripe.nowMs() + CLAIM_EVERY_MS;
      assumed().forEach(one -> transmit(leader, new ToShard.Claim(stripe.index(), one).toBytes()));
    }
    if (unacknowledged.isEmpty() || stripe.nowMs() < resendAtMs) {
      return;
    }
    patienceMs = Math.min(2 * patienceMs, LAST_PATIENCE_MS);
    resend();
    // A member that does not lead answers with the one that does.
    for (int member : members) {
      if (member != leader || relay != DIRECT) {
        transmitDirectly(member, again(unacknowledged.getFirst()));
      }
    }
  }

  private void resend() {
    resendAtMs = stripe.nowMs() + patienceMs;
    missedThrough = nextNumber - 1;
    resendBytes = FIRST_RESEND_BYTES;
    resendSome();
  }

  private void resendSome() {
    long bytes = 0;
    for (Sent sent : unacknowledged) {
      if (sent.number() > missedThrough || bytes >= resendBytes) {
        return;
      }
      transmit(leader, again(sent));
      bytes += sent.message().length;
      resentThrough = sent.number();
    }
  }
}
