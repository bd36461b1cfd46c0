package jigsaw.shard.region;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.IntFunction;
import jigsaw.control.region.Detours;
import jigsaw.control.region.RegionLinks;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.MissionItem;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.schema.border.BorderLetter;
import jigsaw.schema.border.ForwardedLetter;

/**
 * A node's messages to and from the shards of other regions. No region knows where another's shards
 * are, so any node takes a message and passes it on to the leader. Any thread may call it.
 */
public final class BorderRouter implements BorderMail {
  private static final String LIVE = "border";
  private static final String BACKLOG = "border-backlog";

  private final RegionLinks links;
  private final Detours liveDetours;
  private final Detours backlogDetours;
  private final Peers peers;
  private final IntFunction<List<Integer>> mayLead;
  private volatile Wishes wishes = (_, _, _) -> {};

  /** Takes each {@link BorderMail#want}. */
  public interface Wishes {
    void want(String region, MissionItem name, long fromMs);
  }

  /** {@code mayLead} gives the nodes that may lead a shard: only one, if this node knows which. */
  public BorderRouter(
      RegionLinks links, Peers peers, Loop loop, IntFunction<List<Integer>> mayLead) {
    this.links = links;
    this.peers = peers;
    this.mayLead = mayLead;
    links.listen(LIVE, loop, this::passOn);
    links.listen(BACKLOG, loop, this::passOn);
    liveDetours = detours(links, loop, LIVE);
    backlogDetours = detours(links, loop, BACKLOG);
  }

  /** The other region answers a message's carrier, which passes that on like any other. */
  private static Detours detours(RegionLinks links, Loop loop, String topic) {
    return new Detours(
        links,
        loop,
        topic,
        (_, borderMessage) ->
            links.send(
                borderMessage.getRegion(),
                borderMessage.getNode(),
                topic,
                borderMessage.getContent().toByteArray()));
  }

  /** Where a shard's members get a {@link ForwardedLetter}. */
  public static String topic(int shard) {
    return "border-in/" + shard;
  }

  public void onWant(Wishes listener) {
    wishes = listener;
  }

  private void passOn(RegionLinks.Sender from, byte[] message) {
    // A region that has been taken over may still be running.
    if (links
        .regionMap()
        .region(from.region())
        .filter(now -> now.epoch() > from.epoch())
        .isPresent()) {
      return;
    }
    ByteReader in = new ByteReader(message);
    int shard = in.index();
    byte[] forwarded =
        ForwardedLetter.newBuilder()
            .setRegion(from.region())
            .setNode(from.node())
            .setLetter(ByteString.copyFrom(message, in.position(), in.remaining()))
            .build()
            .toByteArray();
    mayLead.apply(shard).forEach(node -> peers.send(node, topic(shard), forwarded));
  }

  @Override
  public List<String> otherRegions() {
    return links.others();
  }

  @Override
  public List<Integer> nodesOf(String region) {
    return links.nodesOf(region);
  }

  @Override
  public void send(String region, int node, BorderLetter borderMessage, boolean backlog) {
    byte[] message =
        new ByteWriter()
            .varint(borderMessage.getToShard())
            .raw(borderMessage.toByteArray())
            .toBytes();
    if (!links.send(region, node, backlog ? BACKLOG : LIVE, message)) {
      Detours detours = backlog ? backlogDetours : liveDetours;
      detours.carriers().forEach(carrier -> detours.hand(carrier, region, node, message));
    }
  }

  @Override
  public void want(String region, MissionItem name, long fromMs) {
    wishes.want(region, name, fromMs);
  }
}
