package jigsaw.consensus.log;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * What a node tells a gate beside the {@link GateAnswer} of its log.
 *
 * @param running whether its member has passed its own gate
 * @param overridden whether that took the operator's override
 * @param placementVersion the latest placement that it knows, which has that many nodes
 * @param witnessed what its {@link Witness} says that it has held
 */
public record Standing(
    boolean running,
    boolean overridden,
    long placementVersion,
    int nodeCount,
    LogPosition witnessed,
    HeldPromise promise) {
  /**
   * What an earlier run of the asker has promised this node: see {@code Pairing}.
   *
   * @param vouches whether this node therefore has all that the asker can have helped to commit
   * @param term the last in which the asker can have voted for another
   */
  public record HeldPromise(boolean binds, boolean vouches, int term) {
    public static final HeldPromise NONE = new HeldPromise(false, false, 0);
  }

  public void write(ByteWriter out) {
    witnessed.write(out.bool(running).bool(overridden).varint(placementVersion).varint(nodeCount));
    out.bool(promise.binds).bool(promise.vouches).varint(promise.term);
  }

  public static Standing read(ByteReader in) {
    return new Standing(
        in.bool(),
        in.bool(),
        in.varint(),
        in.index(),
        LogPosition.read(in),
        new HeldPromise(in.bool(), in.bool(), in.index()));
  }
}
