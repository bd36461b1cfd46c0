package jigsaw.shard;

import java.util.HashMap;
import java.util.Map;
import jigsaw.consensus.Group;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.wire.report.ToShard;

/**
 * Makes a shard's leader step down when reports queue on its inward links. No timeout notices that,
 * since they keep coming, so the stripes complain on a connection that carries nothing else.
 *
 * <p>An overloaded leader draws the same complaints, and an election would only add to its work.
 * The two differ in the leader's thread, which has nothing to do while the links hold its work
 * back.
 */
public final class NarrowLinks {
  /** One node alone may complain because of its own outward links. */
  private static final int COMPLAINERS = 2;

  private static final long COMPLAINT_LIFE_NANOS = 3_000_000_000L;
  private static final int PROBES = 10;
  private static final int MOST_LATE_PROBES = 3;
  private static final long PROBE_EVERY_MICROS = 20_000;

  /** A thread that has work runs a timer only between slices of it, which take about this long. */
  private static final long LATE_NANOS = 2_000_000;

  private final Group group;
  private final Loop loop;
  private final int self;
  private final Map<Integer, Long> complainedNanos = new HashMap<>();
  private boolean probing;

  private NarrowLinks(Group group, int self) {
    this.group = group;
    this.self = self;
    loop = group.loop();
  }

  /** Any thread may call this. */
  public static void watch(Peers peers, int shard, Group group) {
    NarrowLinks links = new NarrowLinks(group, peers.self());
    peers.listen(ToShard.complaintTopic(shard), group.loop(), (node, _, _) -> links.hear(node));
  }

  private void hear(int node) {
    if (node == self || !group.leading()) {
      return;
    }
    long nowNanos = loop.monotonicNanos();
    complainedNanos.put(node, nowNanos);
    complainedNanos.values().removeIf(thenNanos -> nowNanos - thenNanos > COMPLAINT_LIFE_NANOS);
    if (complainedNanos.size() >= COMPLAINERS && !probing) {
      probing = true;
      probe(PROBES, 0);
    }
  }

  private void probe(int left, int late) {
    if (left == 0) {
      probing = false;
      if (late <= MOST_LATE_PROBES && group.leading()) {
        complainedNanos.clear();
        group.stepDown();
      }
      return;
    }
    long dueNanos = loop.monotonicNanos() + PROBE_EVERY_MICROS * 1000;
    loop.schedule(
        PROBE_EVERY_MICROS,
        () -> probe(left - 1, late + (loop.monotonicNanos() - dueNanos > LATE_NANOS ? 1 : 0)));
  }
}
