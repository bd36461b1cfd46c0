package jigsaw.mission.shard;

import java.util.function.Supplier;
import jigsaw.consensus.Group;
import jigsaw.core.bytes.ByteWriter;

/** Proposes a shard's {@link ConfigEntry}s, one at a time, while this member leads. */
final class ConfigProposer {
  private final Group group;
  private final ShardState state;
  private final Supplier<ShardConfig> known;
  private boolean proposing;

  ConfigProposer(Group group, ShardState state, Supplier<ShardConfig> known) {
    this.group = group;
    this.state = state;
    this.known = known;
  }

  /** Brings the shard to the configuration that this node knows, if that is later. */
  void advance() {
    ShardConfig latest = known.get();
    ShardConfig held = state.config();
    if (mayPropose() && latest.revision() > held.revision()) {
      ByteWriter config = new ByteWriter();
      latest.writeAfter(held, config);
      propose(new ConfigEntry.Advance(held.revision(), config.toBytes()));
    }
  }

  void fence(long revision, long fromMs) {
    if (mayPropose()) {
      propose(new ConfigEntry.Fence(revision, fromMs));
    }
  }

  private boolean mayPropose() {
    return !proposing && group.leading();
  }

  private void propose(ConfigEntry configEntry) {
    proposing = true;
    group.propose(
        configEntry.toBytes(),
        committed -> {
          proposing = false;
          if (committed) {
            advance();
          }
        });
  }
}
