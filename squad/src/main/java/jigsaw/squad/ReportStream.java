package jigsaw.squad;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Outbox;
import jigsaw.core.report.Report;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.StreamPosition;
import jigsaw.wire.report.ToShard;
import org.jspecify.annotations.Nullable;

/**
 * This stripe's ordered stream of reports to one shard. A report is kept until the shard has
 * committed it. While the window is full, state waits and coalesces in the outboxes.
 */
final class ReportStream {
  private static final int REPORT_ITEMS = 2048;
  private static final int WINDOW_REPORTS = 128;
  private static final long WINDOW_BYTES = 2 << 20;

  /** A slow leader gets this from every stripe at once, so whole windows would bury it. */
  private static final long RESEND_BYTES = 16 << 10;

  private static final long FIRST_PATIENCE_MS = 200;
  private static final long LAST_PATIENCE_MS = 800;

  /** What even a report of mere coverage, or to a shard that is only slow, may take. */
  private static final long LONGEST_WAIT_MS = 1000;

  private static final long TERM_MEMORY_MS = 3000;

  private static final long CLAIM_EVERY_MS = 1000;

  /** Outboxes over their bound are given up once the shard has acknowledged nothing for so long. */
  private static final long STALLED_MS = 5000;

  /** What a checkpoint keeps: how far the shard had committed, and all that came after. */
  record Saved(StreamPosition committed, List<Report> uncommitted) {
    static final Saved NOTHING = new Saved(StreamPosition.NONE, List.of());
  }

  /** {@code vouched} are the facts that it leaves to another replica, unless the shard refuses. */
  private record Sent(
      long number, long sentMs, Report report, List<Fact> vouched, byte[] message) {}

  /** What leaves at the end of the present task. It never holds coverage. */
  final Outbox urgent = new Outbox();

  /** What leaves with the next batch, and only once {@link #urgent} is empty. */
  final Outbox lazy = new Outbox();

  private final StripeContext stripe;
  private final String topic;
  private final Deque<Sent> unacknowledged = new ArrayDeque<>();
  private final List<Fact> vouched = new ArrayList<>();
  private final List<ToShard.Reliance> reliances = new ArrayList<>();
  private long unacknowledgedBytes;
  private List<Integer> members;
  private int leader;
  private long term;
  private long termHeardMs;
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
  private boolean batchDue;
  private boolean hurried;
  private final int maxWaitingItems;
  private StreamPosition committed = StreamPosition.NONE;
  private long claimAtMs = Long.MIN_VALUE;
  private long progressMs;
  private boolean overflowed;

  ReportStream(StripeContext stripe, int shard, List<Integer> members, int maxWaitingItems) {
    this.stripe = stripe;
    this.maxWaitingItems = maxWaitingItems;
    this.topic = ToShard.topic(shard);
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

  /** Leaves the facts out, as another replica's stream has had as much committed. */
  void rely(ToShard.Reliance other, List<Fact> facts) {
    reliances.removeIf(
        held -> held.node() == other.node() && other.position().includes(held.position()));
    if (reliances.stream()
        .noneMatch(
            held -> held.node() == other.node() && held.position().includes(other.position()))) {
      reliances.add(other);
    }
    vouched.addAll(facts);
  }

  /** The position that holds all that the stream was given, or null while some is not sent. */
  @Nullable StreamPosition sentThrough() {
    if (overflowed || !urgent.isEmpty() || hasBatch()) {
      return null;
    }
    return unacknowledged.isEmpty() ? committed : new StreamPosition(stream, nextNumber - 1);
  }

  boolean hasCommitted(StreamPosition position) {
    return committed.includes(position);
  }

  private boolean hasBatch() {
    return !lazy.isEmpty() || !reliances.isEmpty();
  }

  /** Brings the next batch forward to the first tick at which the shard has committed all. */
  void hurryBatch() {
    hurried = true;
  }

  void sendBatch() {
    hurried = false;
    batchDue = true;
    send();
  }

  /** Sends what is due, as far as the window allows. */
  void send() {
    while (!overflowed
        && unacknowledged.size() < WINDOW_REPORTS
        && unacknowledgedBytes < WINDOW_BYTES) {
      if (!urgent.isEmpty()) {
        sendNext(urgent, true);
      } else if (batchDue && hasBatch()) {
        sendNext(lazy, false);
      } else {
        batchDue = false;
        return;
      }
    }
  }

  private void sendNext(Outbox outbox, boolean commitAtOnce) {
    int items = REPORT_ITEMS;
    Report report = outbox.take(items);
    ByteWriter body = new ByteWriter(256);
    int coverageBytes = report.write(body);
    while (body.size() > ToShard.MAX_BODY_BYTES && items > 1) {
      outbox.addAll(report);
      items /= 2;
      report = outbox.take(items);
      body.clear();
      coverageBytes = report.write(body);
    }
    // Coverage leaves in batches only, so it cannot overtake what the next batch relies on.
    List<ToShard.Reliance> relied = commitAtOnce ? List.of() : drain(reliances);
    List<Fact> leftOut = commitAtOnce ? List.of() : drain(vouched);
    int version = stripe.mission().version();
    byte[] message =
        new ToShard.Numbered(
                stripe.index(),
                stream,
                committed.stream() == stream ? ToShard.NO_STREAM : replaces,
                nextNumber == 1 ? committed : StreamPosition.NONE,
                relied,
                nextNumber,
                version,
                commitAtOnce,
                body.toBytes())
            .toBytes();
    if (unacknowledged.isEmpty()) {
      progressMs = stripe.nowMs();
      resendAtMs = stripe.nowMs() + patienceMs;
    }

    unacknowledged.add(new Sent(nextNumber++, stripe.nowMs(), report, leftOut, message));
    unacknowledgedBytes += message.length;
    stripe.count(Counters.Name.REPORTS, 1);
    stripe.count(Counters.Name.FACTS_REPORTED, report.facts().size());
    stripe.count(Counters.Name.FACTS_VOUCHED_FOR, leftOut.size());
    stripe.count(Counters.Name.COVERAGE_BYTES_TO_MISSION_TIER, coverageBytes);
    stripe.count(Counters.Name.URGENT_BYTES_TO_MISSION_TIER, commitAtOnce ? message.length : 0);
    transmit(leader, message);
  }

  private static <T> List<T> drain(List<T> items) {
    List<T> drained = List.copyOf(items);
    items.clear();
    return drained;
  }

  void transmit(int node, byte[] message) {
    if (stripe.peers().send(node, topic, message)) {
      stripe.count(Counters.Name.BYTES_TO_MISSION_TIER, message.length);
    }
  }

  private void transmitAgain(int node, Sent sent) {
    stripe.count(Counters.Name.RESENT_BYTES_TO_MISSION_TIER, sent.message().length);
    transmit(node, sent.message());
  }

  void onAck(FromShard.Ack ack) {
    if (ack.stream() != stream) {
      return;
    }
    while (!unacknowledged.isEmpty() && unacknowledged.getFirst().number() <= ack.through()) {
      committed = new StreamPosition(stream, unacknowledged.getFirst().number());
      progressMs = stripe.nowMs();
      unacknowledgedBytes -= unacknowledged.removeFirst().message().length;
      patienceMs = FIRST_PATIENCE_MS;
      resendAtMs = stripe.nowMs() + patienceMs;
    }
    if (ack.through() >= resentThrough) {
      resendSome();
    }
    send();
  }

  void onLeader(FromShard.Leader news) {
    long nowMs = stripe.nowMs();
    if (news.node() == FromShard.Leader.NOBODY
        || (news.term() < term && nowMs - termHeardMs < TERM_MEMORY_MS)) {
      return;
    }
    termHeardMs = nowMs;
    if (news.term() != term || news.node() != leader) {
      term = news.term();
      leader = news.node();
      patienceMs = FIRST_PATIENCE_MS;
      resend();
    }
  }

  /** Opens a new stream if the shard has refused this one; then all coverage must be sent anew. */
  boolean reopen(FromShard.UnknownStream refusal) {
    if (refusal.stream() != stream) {
      return false;
    }
    Saved now = save();
    boolean incomplete = overflowed;
    restart(now);
    overflowed = incomplete;
    replaces = refusal.held();
    return true;
  }

  /** Forgets all that came after that state, and goes on from it on a new stream. */
  void restart(Saved from) {
    stripe.steadiness().upset();
    unacknowledged.clear();
    unacknowledgedBytes = 0;
    dropWaiting();
    from.uncommitted().forEach(lazy::addAll);
    committed = from.committed();
    overflowed = false;
    stream = newStream();
    nextNumber = 1;
    missedThrough = 0;
    resentThrough = 0;
  }

  /** Whether the shard has lost what this stream relies on. */
  boolean isLost(FromShard.Forgotten news) {
    return news.claimed().equals(committed);
  }

  /** Whether state has been dropped. Nothing more is sent, and nothing may be saved. */
  boolean overflowed() {
    return overflowed;
  }

  /** Whether the shard is back after an overflow, so that what was dropped must be folded again. */
  boolean awaitsRefold() {
    return overflowed && unacknowledged.isEmpty();
  }

  /** How much waits for a shard that is taking it. What waits for a stalled one is dropped. */
  int waitingCount() {
    return isStalled() ? 0 : urgent.size() + lazy.size();
  }

  private boolean isStalled() {
    return !unacknowledged.isEmpty() && stripe.nowMs() - progressMs > STALLED_MS;
  }

  Saved save() {
    return new Saved(committed, uncommitted());
  }

  private void dropWaiting() {
    urgent.take(urgent.size());
    lazy.take(lazy.size());
    vouched.clear();
    reliances.clear();
  }

  /** All partial state that is not known to be committed. Coverage is left to the folds. */
  private List<Report> uncommitted() {
    return Stream.concat(
            unacknowledged.stream()
                .flatMap(sent -> Stream.of(sent.report(), Report.of(sent.vouched()))),
            Stream.of(urgent.peek(), lazy.peek(), Report.of(List.copyOf(vouched))))
        .map(report -> new Report(report.facts(), report.doubts(), report.breaches(), List.of()))
        .filter(report -> !report.isEmpty())
        .toList();
  }

  void tick() {
    if (hurried && unacknowledged.isEmpty()) {
      sendBatch();
    }
    overflowed |= urgent.size() + lazy.size() > maxWaitingItems && isStalled();
    if (overflowed) {
      dropWaiting();
    }
    if (overflowed || isLate()) {
      stripe.steadiness().upset();
    }
    if (stripe.nowMs() >= claimAtMs && !committed.equals(StreamPosition.NONE)) {
      claimAtMs = stripe.nowMs() + CLAIM_EVERY_MS;
      transmit(leader, new ToShard.Claim(stripe.index(), committed).toBytes());
    }
    if (unacknowledged.isEmpty() || stripe.nowMs() < resendAtMs) {
      return;
    }
    patienceMs = Math.min(2 * patienceMs, LAST_PATIENCE_MS);
    resend();
    // A member that does not lead answers with the one that does.
    for (int member : members) {
      if (member != leader) {
        transmitAgain(member, unacknowledged.getFirst());
      }
    }
  }

  /**
   * While acknowledgements still come, the shard is merely slow, and more speakers would slow it
   * more.
   */
  private boolean isLate() {
    long nowMs = stripe.nowMs();
    boolean stalled = nowMs - progressMs > FIRST_PATIENCE_MS;
    for (Sent sent : unacknowledged) {
      long allowedMs = stalled && sent.report().hasState() ? FIRST_PATIENCE_MS : LONGEST_WAIT_MS;
      if (nowMs - sent.sentMs() > allowedMs) {
        return true;
      }
    }
    return false;
  }

  private void resend() {
    resendAtMs = stripe.nowMs() + patienceMs;
    missedThrough = nextNumber - 1;
    resendSome();
  }

  private void resendSome() {
    long bytes = 0;
    for (Sent sent : unacknowledged) {
      if (sent.number() > missedThrough || bytes >= RESEND_BYTES) {
        return;
      }
      transmitAgain(leader, sent);
      bytes += sent.message().length;
      resentThrough = sent.number();
    }
  }
}
