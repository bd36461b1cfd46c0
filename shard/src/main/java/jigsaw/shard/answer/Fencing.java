package jigsaw.shard.answer;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** What a shard says when it is asked to fence off the windows from some time on. */
public sealed interface Fencing {
  /** The fence is committed, and stands until the configuration moves on. */
  record Standing() implements Fencing {}

  /** The configuration has already moved on. */
  record Superseded() implements Fencing {}

  /** Windows before this time are decided. */
  record TooEarly(long earliestMs) implements Fencing {}

  default void write(ByteWriter out) {
    switch (this) {
      case Standing _ -> out.u8(0);
      case Superseded _ -> out.u8(1);
      case TooEarly(long earliestMs) -> out.u8(2).varint(earliestMs);
    }
  }

  static Fencing read(ByteReader in) {
    return switch (in.index(3)) {
      case 0 -> new Standing();
      case 1 -> new Superseded();
      default -> new TooEarly(in.varint());
    };
  }

  /** A member's side of it, on the shard's loop. */
  interface Keeper {
    /**
     * The answer by the committed state, or null while there is none; a leader then proposes. It is
     * asked on the state's loop.
     */
    @Nullable Fencing fence(long revision, long fromMs);
  }
}
