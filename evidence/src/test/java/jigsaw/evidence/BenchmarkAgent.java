package jigsaw.evidence;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/** An agent of {@link ReplicationBenchmark}, and its link, which needs no socket. */
final class BenchmarkAgent implements Link {
  static final long STEP_MS = 50;

  final Loop loop;
  volatile boolean welcome;

  private final int index;
  private final long startMs;
  private final Random random;
  private final Deque<byte[]> backlog = new ArrayDeque<>();
  private Link.@Nullable Handler node;
  private long lastSeq;
  private int latE7 = TestCluster.LAT_E7;
  private long replayCredit;
  private long replaySent;
  private long awaitedSeq;
  private long awaitedEvents;
  private long awaitedSinceNanos;
  private LongConsumer onWaitNanos = _ -> {};

  BenchmarkAgent(int index, long startMs, Loop loop) {
    this.index = index;
    this.startMs = startMs;
    this.loop = loop;
    random = new Random(index);
  }

  void connect(SquadTier tier) {
    byte[] hello =
        TestCluster.key(0)
            .hello(TestCluster.MISSION, TestCluster.name(index), startMs, binding())
            .encode();
    loop.execute(() -> node = tier.accept(this, hello));
  }

  /** Its next events, on a steady flight with noise. Not for the loop. */
  byte[] record(Lane lane, boolean urgent, int count) {
    List<Event> events = new ArrayList<>(count);
    while (events.size() < count) {
      latE7 += 40 + random.nextInt(16);
      int lonE7 = TestCluster.LON_E7 + random.nextInt(100);
      lastSeq++;
      events.add(Event.position(0, latE7, lonE7).stamped(lastSeq, startMs + lastSeq * STEP_MS));
    }
    return new FromAgent.Events(lane, urgent, new EventBatch(index, events)).encode();
  }

  void deliver(byte[] frame) {
    if (node != null) {
      node.onFrame(frame);
    }
  }

  /** Sends the last frames that it recorded, and tells how long their acknowledgement took. */
  void time(List<byte[]> frames, long events, LongConsumer waitNanos) {
    long first = lastSeq - events + 1;
    long sinceNanos = System.nanoTime();
    loop.execute(
        () -> {
          awaitedSeq = first;
          awaitedEvents = events;
          awaitedSinceNanos = sinceNanos;
          onWaitNanos = waitNanos;
          if (FromAgent.isUrgent(frames.getFirst())) {
            frames.forEach(this::deliver);
          } else {
            backlog.addAll(frames);
            sendBacklog();
          }
        });
  }

  private void sendBacklog() {
    while (replaySent < replayCredit && !backlog.isEmpty()) {
      replaySent += backlog.getFirst().length;
      deliver(backlog.removeFirst());
    }
  }

  @Override
  public void send(byte[] frame) {
    ToAgent message = ToAgent.decode(frame);
    if (message instanceof ToAgent.Welcome first) {
      replayCredit = first.credit().replayBytes();
      welcome = true;
    } else if (message instanceof ToAgent.Refused refused) {
      throw new IllegalStateException(refused.detail());
    } else if (message instanceof ToAgent.Ack ack) {
      replayCredit = ack.credit().replayBytes();
      if (awaitedEvents > 0) {
        awaitedEvents -= ack.events().within(awaitedSeq, Long.MAX_VALUE - 1).size();
        if (awaitedEvents <= 0) {
          onWaitNanos.accept(System.nanoTime() - awaitedSinceNanos);
        }
      }
      if (!backlog.isEmpty()) {
        loop.execute(this::sendBacklog);
      }
    }
  }

  @Override
  public long queuedBytes() {
    return 0;
  }

  @Override
  public byte[] binding() {
    return new byte[32];
  }

  @Override
  public void close() {}
}
