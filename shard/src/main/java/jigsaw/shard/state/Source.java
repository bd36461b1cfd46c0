package jigsaw.shard.state;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** A stripe of a node. It has one stream to each shard at a time. */
public record Source(int node, int stripe) implements Comparable<Source> {
  @Override
  public int compareTo(Source other) {
    return node != other.node
        ? Integer.compare(node, other.node)
        : Integer.compare(stripe, other.stripe);
  }

  void write(ByteWriter out) {
    out.varint(node).varint(stripe);
  }

  static Source read(ByteReader in) {
    return new Source(in.index(), in.index());
  }
}
