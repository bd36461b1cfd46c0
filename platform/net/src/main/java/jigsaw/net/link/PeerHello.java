package jigsaw.net.link;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.FarPeers;
import org.jspecify.annotations.Nullable;

/**
 * The first frame of a connection to a peer, which then carries one way what that loop of the node
 * sends on that topic.
 *
 * @param farName empty within a region. A node of another gives its name, and 0 as its index
 * @param at where the node listens, for a peer whose disk may be older than it
 */
record PeerHello(
    int node,
    long incarnation,
    String topic,
    String loop,
    String farName,
    FarPeers.@Nullable Address at) {
  /** No messages: the accepting node sends heartbeats back. */
  static final String PULSE = "";

  private static final int VERSION = 2;
  private static final int MOST_NODES = 1 << 16;

  PeerHello(int node, long incarnation, String topic, String loop) {
    this(node, incarnation, topic, loop, "", null);
  }

  byte[] encode() {
    ByteWriter out =
        new ByteWriter().u8(VERSION).varint(node).int64(incarnation).text(topic).text(loop);
    if (!farName.isEmpty() || at != null) {
      out.text(farName);
    }
    if (at != null) {
      out.text(at.name()).text(at.host()).varint(at.port());
    }
    return out.toBytes();
  }

  static PeerHello decode(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    in.version(VERSION, "the peer's hello");
    return new PeerHello(
        in.index(MOST_NODES),
        in.int64(),
        in.text(),
        in.text(),
        in.remaining() == 0 ? "" : in.text(),
        in.remaining() == 0 ? null : new FarPeers.Address(in.text(), in.text(), in.index(1 << 16)));
  }
}
