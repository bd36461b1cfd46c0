package jigsaw.control.region;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.api.region.RegionMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.FarPeers;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.wire.Placement;

/**
 * One node's messages to and from other regions. They are addressed to a region and an index in its
 * placement, and go wherever the region map now has that region. A message may be lost, delayed,
 * repeated or reordered, but never altered. Any thread may call this.
 */
public final class RegionLinks {
  public static final int MAX_MESSAGE_BYTES = Peers.MAX_MESSAGE_BYTES - 4096;

  /** For a cluster that has no regions. */
  public static final RegionLinks NONE =
      new RegionLinks(FarPeers.NONE, "", 0, () -> RegionMap.NONE);

  /**
   * Who sent a message.
   *
   * @param epoch its region's, as it knows it. A receiver that must not hear a region which has
   *     been taken over compares this with the region map
   * @param node its index in its region's placement
   * @param incarnation identifies this run of it
   */
  public record Sender(String region, long epoch, int node, long incarnation) {}

  /** Takes one topic's messages. One that it finds malformed is logged and dropped. */
  public interface Receiver {
    void receive(Sender from, byte[] message);
  }

  private final FarPeers far;
  private final Supplier<String> own;
  private final int self;
  private final Supplier<RegionMap> regionMap;

  /** By topic, what listens to it under a name of this region. */
  private final Map<String, Consumer<String>> listeners = new LinkedHashMap<>();

  /** {@code self} is this node's index in the placement of its {@code own} region. */
  public RegionLinks(FarPeers far, String own, int self, Supplier<RegionMap> regionMap) {
    this(far, () -> own, self, regionMap);
  }

  /** The same for a node whose region may be split. Call {@link #followName} after that. */
  public RegionLinks(FarPeers far, Supplier<String> own, int self, Supplier<RegionMap> regionMap) {
    this.far = far;
    this.own = own;
    this.self = self;
    this.regionMap = regionMap;
  }

  /** This node's region; empty if the cluster has no regions. */
  public String own() {
    return own.get();
  }

  /** This node's index in its region's placement. */
  public int self() {
    return self;
  }

  public RegionMap regionMap() {
    return regionMap.get();
  }

  public List<String> others() {
    return regionMap().names().stream().filter(name -> !name.equals(own())).toList();
  }

  /** The indexes of the region's nodes, but for revoked ones. */
  public List<Integer> nodesOf(String region) {
    List<Placement.Node> nodes = addressesOf(region);
    return IntStream.range(0, nodes.size())
        .filter(node -> !nodes.get(node).isRevoked())
        .boxed()
        .toList();
  }

  /**
   * Never blocks. Each topic has its own bounded queue for each node.
   *
   * @return false if the message was dropped: the node is away, its queue is full, or the link is
   *     still being opened
   */
  public boolean send(String region, int node, String topic, byte[] message) {
    List<Placement.Node> nodes = addressesOf(region);
    if (node < 0
        || node >= nodes.size()
        || nodes.get(node).isRevoked()
        || regionMap().runsOnRevokedHost(nodes.get(node).name())) {
      return false;
    }
    Placement.Node to = nodes.get(node);
    String sender = own();
    long epoch = regionMap().region(sender).orElseThrow().epoch();
    return far.send(
        new FarPeers.Address(to.name(), to.host(), to.peerPort()),
        topicAt(region, topic),
        new ByteWriter(message.length + 64)
            .text(sender)
            .varint(epoch)
            .varint(self)
            .raw(message)
            .toBytes());
  }

  /** Delivers the topic's messages on the loop, in place of any earlier receiver. */
  public synchronized void listen(String topic, Loop loop, Receiver receiver) {
    listeners.put(topic, region -> listenAs(region, topic, loop, receiver));
    listenAs(own(), topic, loop, receiver);
  }

  /** Hears what is sent to this node's region by its present name. */
  public synchronized void followName() {
    listeners.values().forEach(listener -> listener.accept(own()));
  }

  private void listenAs(String region, String topic, Loop loop, Receiver receiver) {
    far.listen(
        topicAt(region, topic),
        loop,
        (name, incarnation, message) -> {
          ByteReader in = new ByteReader(message);
          Sender from = new Sender(in.text(), in.varint(), in.index(), incarnation);
          if (region.equals(own()) && maySpeakAs(name, from)) {
            receiver.receive(from, in.raw(in.remaining()));
          }
        });
  }

  /** A node or an epoch that is newer than this region map has only its certificate to show. */
  private boolean maySpeakAs(String name, Sender from) {
    RegionMap known = regionMap();
    boolean revoked =
        known.regions().stream()
            .flatMap(region -> region.nodes().stream())
            .anyMatch(node -> node.isRevoked() && node.name().equals(name));
    return !revoked
        && !known.runsOnRevokedHost(name)
        && known
            .region(from.region)
            .filter(
                region ->
                    region.epoch() != from.epoch
                        || from.node >= region.nodes().size()
                        || region.nodes().get(from.node).name().equals(name))
            .isPresent();
  }

  private List<Placement.Node> addressesOf(String region) {
    return regionMap().region(region).map(RegionMap.Region::nodes).orElse(List.of());
  }

  /** One process may run two regions, after a take-over. */
  private static String topicAt(String region, String topic) {
    return topic + "@" + region;
  }
}
