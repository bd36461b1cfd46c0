package jigsaw.shard;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.host.WallClock;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * Holds a node's time to the median of all nodes' clocks, so that one wrong clock neither delays a
 * verdict nor brings one early. A round trip bounds each other clock. The node's own counts while
 * it could be the median; otherwise the earliest time that the median could be does.
 */
final class ClusterClock {
  private static final String TOPIC = "clock";
  private static final long TICK_MICROS = 50_000;
  private static final int TICKS_PER_ROUND = 10;

  /** What rounding and drift can add to a reading within one round. */
  private static final long SLACK_MS = 2;

  /** Two clocks this close need no third to say which is right. */
  private static final long AGREEMENT_MS = 250;

  /** A node takes another's time for its own as soon as it has read it this closely. */
  private static final long SHARP_MS = 100;

  /** If no answer is that quick for this long, the link is slow, and the best reading must do. */
  private static final long SHARPENING_MS = 3000;

  /** A node that has not answered for this long may be dead, and its clock with it. */
  private static final long STALE_MS = 3000;

  /**
   * The least and most that a node's clock is ahead of this node's monotonic one, and as of when.
   */
  private record Reading(long least, long most, long atMs) {
    /**
     * A slow answer says less than earlier ones did, unless it shows that the clock has stepped.
     */
    Reading narrowedBy(Reading earlier) {
      long low = Math.max(least, earlier.least - SLACK_MS);
      long high = Math.min(most, earlier.most + SLACK_MS);
      return low <= high ? new Reading(low, high, atMs) : this;
    }

    boolean confirms(long ahead) {
      return ahead >= most - AGREEMENT_MS && ahead <= least + AGREEMENT_MS;
    }

    long widthMs() {
      return most - least;
    }

    Reading plus(long ms) {
      return new Reading(least + ms, most + ms, atMs);
    }
  }

  private static final Comparator<Reading> BY_AGE = Comparator.comparingLong(Reading::atMs);

  private final WallClock clock;
  private final Loop loop;
  private final Peers peers;
  private final Supplier<Placement> placement;

  private final Map<Integer, Reading> readings = new HashMap<>();

  private long ticks;

  /** When another's agreed time first differed from this node's clock. */
  private long outvotedSinceMs = Long.MAX_VALUE;

  /** The time as it was last agreed. It says which of two clocks has stepped since. */
  private @Nullable Reading lastAgreed;

  ClusterClock(WallClock clock, Loop loop, Peers peers, Supplier<Placement> placement) {
    this.clock = clock;
    this.loop = loop;
    this.peers = peers;
    this.placement = placement;
  }

  void start() {
    clock.holdTo(WallClock.Bounds.UNHEARD);
    peers.listen(TOPIC, loop, (node, _, message) -> receive(node, new ByteReader(message)));
    loop.execute(this::tick);
  }

  private void tick() {
    if (ticks++ % TICKS_PER_ROUND == 0 || !clock.isAgreed()) {
      byte[] question =
          new ByteWriter()
              .bool(false)
              .int64(peers.incarnation())
              .signed(clock.monotonicMs())
              .toBytes();
      others().forEach(node -> peers.send(node, TOPIC, question));
    }
    loop.schedule(TICK_MICROS, this::tick);
  }

  private void receive(int node, ByteReader in) {
    boolean isAnswer = in.bool();
    long asker = in.int64();
    long askedMs = in.signed();
    if (!isAnswer) {
      ByteWriter answer = new ByteWriter().bool(true).int64(asker).signed(askedMs);
      long machineMs = clock.machineMs();
      answer.signed(machineMs);
      if (clock.isAgreed()) {
        answer.signed(clock.nowMs() - machineMs);
      }
      peers.send(node, TOPIC, answer.toBytes());
    } else if (asker == peers.incarnation()) {
      long theirsMs = in.signed();
      long nowMs = clock.monotonicMs();
      Reading fresh = new Reading(theirsMs - nowMs - 1, theirsMs - askedMs + SLACK_MS, nowMs);
      Reading read = readings.merge(node, fresh, (earlier, later) -> later.narrowedBy(earlier));
      hold(votes(), in.remaining() == 0 ? null : read.plus(in.signed()));
    }
  }

  /**
   * {@code agreedThere} is the time of the node that has just answered, if that is agreed. Two
   * clocks stand behind it, so it outvotes one that has never been confirmed.
   */
  private void hold(List<Reading> votes, @Nullable Reading agreedThere) {
    List<Reading> known = new ArrayList<>(votes);
    if (votes.size() == 1) {
      Reading other = votes.getFirst();
      long own = clock.machineMs() - clock.monotonicMs();
      if (other.confirms(own)) {
        lastAgreed = new Reading(Math.min(own, other.least), Math.min(own, other.most), other.atMs);
      } else if (agreedThere != null && agreedThere.confirms(own)) {
        lastAgreed = new Reading(own, own + SLACK_MS, other.atMs);
      } else if (agreedThere != null && isWorthTaking(agreedThere)) {
        lastAgreed = agreedThere;
      }
      if (lastAgreed != null) {
        known.add(lastAgreed);
      }
    }
    clock.holdTo(known.size() < 2 ? WallClock.Bounds.UNHEARD : medianOf(known));
    if (votes.size() > 1) {
      long ahead = clock.nowMs() - clock.monotonicMs();
      lastAgreed = new Reading(ahead, ahead + SLACK_MS, clock.monotonicMs());
    }
  }

  /**
   * A rough reading gives way only to a much closer one. Otherwise two nodes could follow each
   * other, each a little earlier in every round.
   */
  private boolean isWorthTaking(Reading agreedThere) {
    if (lastAgreed != null) {
      return lastAgreed.widthMs() > Math.max(SHARP_MS, 2 * agreedThere.widthMs());
    }
    outvotedSinceMs = Math.min(outvotedSinceMs, agreedThere.atMs);
    return agreedThere.widthMs() <= SHARP_MS || agreedThere.atMs - outvotedSinceMs >= SHARPENING_MS;
  }

  /** The lower median of these and our own is our own, kept between two neighbours of these. */
  private static WallClock.Bounds medianOf(List<Reading> known) {
    long[] least = known.stream().mapToLong(Reading::least).sorted().toArray();
    long[] most = known.stream().mapToLong(Reading::most).sorted().toArray();
    int above = known.size() / 2;
    return new WallClock.Bounds(least[above - 1], most[above], least[above], true);
  }

  /**
   * One reading for each other machine that is heard. A dead one's makes them up to two, since it
   * still tells which of two living clocks is wrong.
   */
  private List<Reading> votes() {
    Map<Object, Reading> byMachine = new LinkedHashMap<>();
    IntFunction<Object> machineOf = machines();
    others()
        .filter(readings::containsKey)
        .forEach(
            node ->
                byMachine.merge(
                    machineOf.apply(node), readings.get(node), BinaryOperator.maxBy(BY_AGE)));
    byMachine.remove(machineOf.apply(peers.self()));
    long heard =
        byMachine.values().stream()
            .filter(reading -> clock.monotonicMs() - reading.atMs < STALE_MS)
            .count();
    return byMachine.values().stream().sorted(BY_AGE.reversed()).limit(Math.max(2, heard)).toList();
  }

  /**
   * Fewer than three hosts have no median, so there each node counts by itself. A spare that has
   * not been heard may never run, and so makes no third.
   */
  private IntFunction<Object> machines() {
    Placement now = placement.get();
    List<Placement.Node> nodes = now.nodes();
    long hosts =
        IntStream.range(0, nodes.size())
            .filter(
                node ->
                    node == peers.self() || readings.containsKey(node) || now.holdsAnything(node))
            .mapToObj(nodes::get)
            .filter(node -> !node.isRevoked())
            .map(Placement.Node::host)
            .distinct()
            .count();
    return node -> hosts >= 3 && node < nodes.size() ? nodes.get(node).host() : node;
  }

  private IntStream others() {
    List<Placement.Node> nodes = placement.get().nodes();
    return IntStream.range(0, nodes.size())
        .filter(node -> node != peers.self() && !nodes.get(node).isRevoked());
  }
}
