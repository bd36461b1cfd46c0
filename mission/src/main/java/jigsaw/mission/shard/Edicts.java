package jigsaw.mission.shard;

import java.util.function.Supplier;
import jigsaw.consensus.Group;
import jigsaw.core.bytes.ByteWriter;

/** Proposes a shard's {@link Edict}s, one at a time, while this member leads. */
final class Edicts {
  private final Group group;
  private final ShardState state;
  private final Supplier<Edition> known;
  private boolean proposing;

  Edicts(Group group, ShardState state, Supplier<Edition> known) {
    this.group = group;
    this.state = state;
    this.known = known;
  }

  /** Brings the shard to the configuration that this node knows, if that is later. */
  void advance() {
    Edition latest = known.get();
    Edition held = state.edition();
    if (mayPropose() && latest.revision() > held.revision()) {
      ByteWriter edition = new ByteWriter();
      latest.writeAfter(held, edition);
      propose(new Edict.Advance(held.revision(), edition.toBytes()));
    }
  }

  void fence(long revision, long fromMs) {
    if (mayPropose()) {
      propose(new Edict.Fence(revision, fromMs));
    }
  }

  private boolean mayPropose() {
    return !proposing && group.leading();
  }

  private void propose(Edict edict) {
    proposing = true;
    group.propose(
        edict.toBytes(),
        committed -> {
          proposing = false;
          if (committed) {
            advance();
          }
        });
  }
}
