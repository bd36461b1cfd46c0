package jigsaw.consensus;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * What a node tells a gate beside the {@link GateAnswer} of its log.
 *
 * @param running whether its member has passed its own gate
 * @param placementVersion the latest placement that it knows, which has that many nodes
 * @param witnessed what its {@link Witness} says that it has held
 */
record Standing(boolean running, long placementVersion, int nodeCount, LogPosition witnessed) {
  void write(ByteWriter out) {
    witnessed.write(out.bool(running).varint(placementVersion).varint(nodeCount));
  }

  static Standing read(ByteReader in) {
    return new Standing(in.bool(), in.varint(), in.index(), LogPosition.read(in));
  }
}
