package jigsaw.shard.commit;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import jigsaw.core.report.Report;
import jigsaw.shard.state.Entry;
import jigsaw.shard.state.Source;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.StreamPosition;
import jigsaw.wire.report.ToShard;

/**
 * Puts each stream's reports in order for the leader. It runs ahead of the committed state, so it
 * is thrown away whenever a proposal fails; the squads resend whatever it held.
 */
final class ReportSequencer {
  /** Each source has its own bound, so that a busy one cannot starve the others. */
  private static final int MAX_BYTES_EACH = 4 << 20;

  static final int OVERHEAD_BYTES = 64;

  /** A report that waits for an entry, with the bytes and the weight that it was sent with. */
  record Waiting(Entry.StreamReport report, int bytes, int weight) {
    Waiting(Entry.StreamReport report, int bytes) {
      this(report, bytes, report.report().weight());
    }

    Waiting with(Report other) {
      return new Waiting(report.with(other), bytes, weight);
    }
  }

  private static final class Lane {
    StreamPosition taken;
    final NavigableMap<Long, Waiting> early = new TreeMap<>();
    long earlyBytes;
    long takenBytes;

    Lane(StreamPosition committed) {
      taken = committed;
    }

    void dropEarly() {
      early.clear();
      earlyBytes = 0;
    }
  }

  private final int shard;
  private final InputReader input;
  private final LeaderState state;
  private final Stripes stripes;
  private final ReportCredit credit;
  private final Consumer<Waiting> inOrder;
  private final Map<Source, Lane> lanes = new TreeMap<>();
  private final Set<Source> owedAcknowledgement = new TreeSet<>();

  ReportSequencer(
      int shard,
      InputReader input,
      LeaderState state,
      Stripes stripes,
      ReportCredit credit,
      Consumer<Waiting> inOrder) {
    this.credit = credit;
    this.shard = shard;
    this.input = input;
    this.state = state;
    this.stripes = stripes;
    this.inOrder = inOrder;
  }

  void offer(Source source, ToShard.Numbered sent) {
    Lane lane = laneOf(source);
    boolean current = sent.stream() == lane.taken.stream();
    if (current && sent.number() <= lane.taken.through()) {
      acknowledge(source);
      return;
    }
    if (!current && sent.replaces() != lane.taken.stream()) {
      stripes.send(source, new FromShard.UnknownStream(shard, sent.stream(), lane.taken.stream()));
      return;
    }
    int bytes = sent.report().length + OVERHEAD_BYTES;
    if (lane.takenBytes > MAX_BYTES_EACH
        || !sent.prerequisites().stream().allMatch(needed -> has(sent.stripe(), needed))) {
      return;
    }
    Report report = input.report(sent);
    Waiting arrived =
        new Waiting(
            new Entry.StreamReport(
                source,
                sent.stream(),
                sent.replaces(),
                ownBase(source, sent),
                sent.number(),
                report),
            bytes);
    if (!lane.early.isEmpty()
        && lane.early.firstEntry().getValue().report.stream() != sent.stream()) {
      lane.dropEarly();
    }
    if (arrived.report.follows(lane.taken)) {
      take(lane, arrived);
    } else if (lane.earlyBytes < MAX_BYTES_EACH
        && lane.early.putIfAbsent(sent.number(), arrived) == null) {
      lane.earlyBytes += bytes;
    }
  }

  /**
   * Whether the shard has committed what a report builds on. That precedes this leader's entries in
   * every log, so the entry need not record the condition.
   */
  boolean has(int stripe, ToShard.Prerequisite needed) {
    return state.includes(new Source(needed.node(), stripe), needed.position());
  }

  /** The source's earlier stream that a new one goes on from, which must stay remembered. */
  private static StreamPosition ownBase(Source source, ToShard.Numbered sent) {
    for (ToShard.Prerequisite needed : sent.prerequisites()) {
      if (sent.number() == 1 && needed.node() == source.node()) {
        return needed.position();
      }
    }
    return StreamPosition.NONE;
  }

  /** Frees the room of committed reports. {@link #acknowledgeCommitted} must follow. */
  void onCommitted(List<Waiting> committed) {
    for (Waiting waiting : committed) {
      laneOf(waiting.report.source()).takenBytes -= waiting.bytes;
      owedAcknowledgement.add(waiting.report.source());
      credit.onCommitted(waiting.report.source(), waiting.weight);
    }
  }

  /** Many slices commit together, and one message tells a stripe of them all. */
  void acknowledgeCommitted() {
    owedAcknowledgement.forEach(this::acknowledge);
    owedAcknowledgement.clear();
  }

  private void take(Lane lane, Waiting first) {
    for (Waiting next = first; next != null; ) {
      lane.taken = next.report.position();
      lane.takenBytes += next.bytes;
      inOrder.accept(next);
      next = lane.early.remove(lane.taken.through() + 1);
      lane.earlyBytes -= next == null ? 0 : next.bytes;
    }
  }

  private void acknowledge(Source source) {
    StreamPosition taken = laneOf(source).taken;
    StreamPosition committed = state.positionOf(source);
    if (!taken.equals(StreamPosition.NONE)) {
      long through = committed.stream() == taken.stream() ? committed.through() : 0;
      int queued = (int) Math.max(0, taken.through() - through);
      stripes.send(
          source, new FromShard.Ack(shard, taken.stream(), through, queued, credit.of(source)));
    }
  }

  private Lane laneOf(Source source) {
    StreamPosition committed = state.positionOf(source);
    Lane lane = lanes.computeIfAbsent(source, key -> new Lane(committed));
    if (lane.takenBytes == 0 && !lane.taken.equals(committed)) {
      // A proposal that had seemed to fail has committed after all.
      lane.taken = committed;
      lane.dropEarly();
    }
    return lane;
  }
}
