package jigsaw.node;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.FirstPlacement;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Release;
import jigsaw.core.bytes.Sha256;
import jigsaw.core.spec.MissionCodec;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.wire.Placement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the first mission and placement with the other nodes'. Every later one is a difference
 * from these, and no seal shows damage that is older than the seal. One loop owns it.
 */
public final class OriginCheck {
  private static final Logger LOG = LoggerFactory.getLogger(OriginCheck.class);
  private static final long TICK_MICROS = 200_000;

  /** Another release may encode the same mission otherwise. */
  private final String topic = "origin/" + Release.current().newestFormat();

  private final Peers peers;
  private final Loop loop;
  private final Supplier<Placement> placement;
  private final long own;
  private final Map<Integer, Long> heard = new TreeMap<>();

  public OriginCheck(Peers peers, Loop loop, Configuration first, Supplier<Placement> placement) {
    this.peers = peers;
    this.loop = loop;
    this.placement = placement;
    MessageDigest digest = Sha256.newDigest();
    digest.update(MissionCodec.encode(first.mission()));
    digest.update(new FirstPlacement(first.placement(), Release.BASE_FORMAT).encode());
    own = ByteBuffer.wrap(digest.digest()).getLong();
  }

  /**
   * {@code outvoted} is told why the node must stop, once more nodes agree on others than on its
   * own.
   */
  public void start(Consumer<String> outvoted) {
    peers.listen(topic, loop, (node, _, message) -> hear(node, new ByteReader(message), outvoted));
    loop.execute(this::tick);
  }

  private void tick() {
    List<Placement.Node> nodes = placement.get().nodes();
    IntStream.range(0, nodes.size())
        .filter(
            node ->
                node != peers.self() && !nodes.get(node).isRevoked() && !heard.containsKey(node))
        .forEach(node -> tell(node, true));
    loop.schedule(TICK_MICROS, this::tick);
  }

  private void tell(int node, boolean asks) {
    peers.send(node, topic, new ByteWriter().bool(asks).int64(own).toBytes());
  }

  private void hear(int node, ByteReader in, Consumer<String> outvoted) {
    if (in.bool()) {
      tell(node, false);
    }
    long theirs = in.int64();
    heard.put(node, theirs);
    if (Collections.frequency(heard.values(), theirs)
        > 1 + Collections.frequency(heard.values(), own)) {
      outvoted.accept(
          "its mission.bin or placement.bin differs from those of most nodes, and may be damaged. Take those of %s, and move its data/ aside"
              .formatted(peers.nameOf(node)));
    } else if (theirs != own) {
      LOG.error(
          "The mission.bin or placement.bin of {} differs from this node's. One is damaged",
          peers.nameOf(node));
    }
  }
}
