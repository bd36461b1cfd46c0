package jigsaw.mission.shard;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** An entry of a shard's log that concerns a change of the mission. */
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

  default byte[] toBytes() {
    ByteWriter out = new ByteWriter().u8(FORMAT);
    switch (this) {
      case Fence fence -> out.bool(true).varint(fence.revision).varint(fence.fromMs);
      case Advance advance -> out.bool(false).varint(advance.fromRevision).blob(advance.config);
    }
    return out.toBytes();
  }

  static ConfigEntry read(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    in.version(FORMAT, "a change in a shard's log");
    return in.bool() ? new Fence(in.varint(), in.varint()) : new Advance(in.varint(), in.blob());
  }
}
