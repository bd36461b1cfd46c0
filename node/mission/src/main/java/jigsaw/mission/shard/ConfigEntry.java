package jigsaw.mission.shard;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** An entry of a shard's log that concerns a change of the mission, or a restore. */
sealed interface ConfigEntry {
  /** The first byte, which tells it from an {@link Entry}: this kind, in its first version. */
  int FORMAT = 0x41;

  /**
   * Decide nothing from that time on until the configuration has moved on from this revision. It
   * has no effect if something later is decided, or if the shard is at another revision.
   */
  record Fence(long revision, long fromMs) implements ConfigEntry {}

  /**
   * Move from one revision to a later one, which lifts any fence.
   *
   * @param config as {@link ShardConfig#writeAfter} wrote it
   */
  record Advance(long fromRevision, byte[] config) implements ConfigEntry {}

  /** Number the feed's next record after this position, which no lost record can have had. */
  record Renumber(long position) implements ConfigEntry {}

  default byte[] toBytes() {
    ByteWriter out = new ByteWriter().u8(FORMAT);
    switch (this) {
      case Fence fence -> out.u8(1).varint(fence.revision).varint(fence.fromMs);
      case Advance advance -> out.u8(0).varint(advance.fromRevision).blob(advance.config);
      case Renumber renumber -> out.u8(2).varint(renumber.position);
    }
    return out.toBytes();
  }

  static ConfigEntry read(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    in.version(FORMAT, "a change in a shard's log");
    return switch (in.index(3)) {
      case 0 -> new Advance(in.varint(), in.blob());
      case 1 -> new Fence(in.varint(), in.varint());
      default -> new Renumber(in.varint());
    };
  }
}
