package jigsaw.control.region;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import jigsaw.api.proto.RegionMessages;
import jigsaw.host.Loop;
import jigsaw.schema.atlas.Detour;

/**
 * Hands one topic's messages to other nodes of this region, for a node whose own link to another
 * region is down. Such a carrier sends them on in its own name. Any thread may call this.
 */
public final class Detours {
  private static final int CARRIERS = 2;
  private static final long TURN_NANOS = 1_000_000_000;

  /** Takes what a node of this region has handed over. */
  public interface Receiver {
    void receive(int from, Detour detour);
  }

  private final RegionLinks links;
  private final Loop loop;
  private final String topic;

  public Detours(RegionLinks links, Loop loop, String topic, Receiver receiver) {
    this.links = links;
    this.loop = loop;
    this.topic = topic + "-detour";
    links.listen(
        this.topic,
        loop,
        (from, message) -> {
          if (from.region().equals(links.own())
              && links.regionMap().region(from.region()).orElseThrow().epoch() == from.epoch()) {
            receiver.receive(from.node(), RegionMessages.parse(Detour.parser(), message));
          }
        });
  }

  /** The nodes to try. They take turns, since more of them may have lost their links. */
  public List<Integer> carriers() {
    List<Integer> others = new ArrayList<>(links.nodesOf(links.own()));
    others.remove(Integer.valueOf(links.self()));
    Collections.rotate(others, (int) (loop.monotonicNanos() / TURN_NANOS * CARRIERS));
    return others.subList(0, Math.min(CARRIERS, others.size()));
  }

  /** As {@link RegionLinks#send}, to that node of this region. */
  public boolean hand(int to, String region, int node, byte[] content) {
    Detour.Builder detour = Detour.newBuilder().setRegion(region).setNode(node);
    return links.send(
        links.own(),
        to,
        topic,
        detour.setContent(ByteString.copyFrom(content)).build().toByteArray());
  }
}
