package jigsaw.shard.commit;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.shard.state.Source;
import jigsaw.wire.Placement;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.ToShard;

/**
 * Sends to the stripes that hold squads. One whose messages come through another member is answered
 * through that member. The shard's loop owns it.
 */
public final class Stripes {
  /** A stripe that reports says something every second. */
  private static final long RELAY_LIFE_NANOS = 3_000_000_000L;

  private record Relay(int member, long heardNanos) {}

  private final int shard;
  private final Peers peers;
  private final Supplier<Placement> placement;
  private final Loop loop;
  private final Map<Source, Relay> relays = new HashMap<>();

  public Stripes(int shard, Peers peers, Supplier<Placement> placement, Loop loop) {
    this.shard = shard;
    this.peers = peers;
    this.placement = placement;
    this.loop = loop;
  }

  public Peers peers() {
    return peers;
  }

  Supplier<Placement> placement() {
    return placement;
  }

  /** A message of the stripe has come from that node, which may be its own. */
  void heard(Source source, int from) {
    if (from == source.node()) {
      relays.remove(source);
    } else {
      relays.put(source, new Relay(from, loop.monotonicNanos()));
    }
  }

  public void send(Source to, FromShard message) {
    send(to, message.toBytes());
  }

  void send(Set<Source> to, FromShard message) {
    byte[] bytes = message.toBytes();
    to.forEach(each -> send(each, bytes));
  }

  /** A follower's part: it goes only one step, so that no message can circle. */
  public void passOn(int from, ToShard.Relayed message, int leader) {
    if (from == message.node()) {
      peers.send(leader, ToShard.topic(shard), message.toBytes());
    }
  }

  public void passBack(ToShard.Returned message) {
    peers.send(message.node(), FromShard.topic(message.stripe()), message.fromShard());
  }

  private void send(Source to, byte[] message) {
    Relay relay = relays.get(to);
    if (relay == null || loop.monotonicNanos() - relay.heardNanos > RELAY_LIFE_NANOS) {
      peers.send(to.node(), FromShard.topic(to.stripe()), message);
    } else {
      ToShard returned = new ToShard.Returned(to.stripe(), to.node(), message);
      peers.send(relay.member, ToShard.topic(shard), returned.toBytes());
    }
  }

  /** The stripes that hold a replica of any of the squads. */
  Set<Source> holding(IntStream squads) {
    Placement now = placement.get();
    Set<Source> sources = new TreeSet<>();
    for (int squad : squads.toArray()) {
      // The shard's log can bring a new squad before this node has heard where it is.
      if (squad < now.squadReplicas().size()) {
        now.membership(squad)
            .holders()
            .forEach(node -> sources.add(new Source(node, now.stripeOf(squad))));
      }
    }
    return sources;
  }
}
