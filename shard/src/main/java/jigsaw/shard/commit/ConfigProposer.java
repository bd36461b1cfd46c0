package jigsaw.shard.commit;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import jigsaw.consensus.Group;
import jigsaw.control.Start;
import jigsaw.core.spec.Mission;
import jigsaw.shard.state.ConfigEntry;
import jigsaw.shard.state.ProgressTokens;
import jigsaw.shard.state.ShardConfig;
import jigsaw.shard.state.ShardHead;
import jigsaw.wire.Cursor;

/** Proposes a shard's {@link ConfigEntry}s, one at a time, while this member leads. */
public final class ConfigProposer {
  private final Group group;
  private final Proposer proposer;
  private final ShardHead state;
  private final Supplier<ShardConfig> known;
  private final Start start;
  private final LostPositions lost;
  private final ProgressTokens progressTokens;
  private final BooleanSupplier othersRanOn;
  private final Runnable onHalt;
  private boolean renumbered;
  private boolean proposing;

  public ConfigProposer(
      Group group,
      Proposer proposer,
      ShardHead state,
      Supplier<ShardConfig> known,
      Start start,
      LostPositions lost,
      ProgressTokens progressTokens,
      BooleanSupplier othersRanOn,
      Runnable onHalt) {
    this.onHalt = onHalt;
    this.othersRanOn = othersRanOn;
    this.lost = lost;
    this.progressTokens = progressTokens;
    this.start = start;
    this.group = group;
    this.proposer = proposer;
    this.state = state;
    this.known = known;
  }

  /**
   * Whether this member may decide as leader. A log from an old disk lacks the fences of later
   * orders, and would give out the feed's positions a second time.
   */
  public boolean isUpToDate() {

    return state.revision() >= start.confirmedRevision()
        && !state.config().halted()
        && !(known.get().halted() && known.get().revision() > state.revision())
        && !mustRenumber();
  }

  private boolean mustRenumber() {
    lost.presumeIfAllWereEmptied(group.status().term());
    lost.presumeIfAllWereAway(state.timeMs(), othersRanOn.getAsBoolean());
    return knowsOfLoss() || lost.followAbsence(state.timeMs());
  }

  private boolean knowsOfLoss() {
    return lost.lieAhead()
        || (!renumbered && known.get().inDoubt() && !state.config().inDoubt())
        || hasUnnotedLoss();
  }

  /** As when the backup is from before the finalizing. */
  private boolean hasUnnotedLoss() {
    return state.doubtFromMs() < Math.min(state.timeMs(), group.loop().wallMs())
        && !state.lostTimes().intersects(state.doubtFromMs(), Mission.NO_END);
  }

  /** Brings the shard to the configuration that this node knows, if that is later. */
  public void advance() {
    if (!mayPropose()) {
      return;
    }

    ShardConfig latest = known.get();
    ShardConfig held = state.config();
    if (mustRenumber()) {
      if (start.confirmedRevision() != Start.NOT_CONFIRMED) {
        long present = group.loop().wallMs() * Cursor.POSITIONS_PER_MS;
        boolean isLoss = (knowsOfLoss() || progressTokens.lieAhead());
        propose(
            new ConfigEntry.Renumber(
                Math.max(present, lost.end()), !knowsOfLoss(), isLoss ? group.loop().wallMs() : 0));
      }
    } else if (latest.revision() > held.revision()) {

      if (latest.halted()) {
        onHalt.run();
      }
      long lostMs = start.lostMomentMs(held.revision(), latest.revision());
      propose(
          new ConfigEntry.Advance(
              held.revision(), latest.storedAfter(held), state.absences().wentBackToMs(lostMs)));
    }
  }

  public void fence(long revision, long fromMs) {
    if (mayPropose()) {
      propose(new ConfigEntry.Fence(revision, fromMs));
    }
  }

  private boolean mayPropose() {
    return !proposing && proposer.hasDraft();
  }

  private void propose(ConfigEntry configEntry) {
    proposing = true;
    proposer.propose(
        configEntry,
        committed -> {
          proposing = false;
          if (committed) {
            renumbered =
                configEntry instanceof ConfigEntry.Renumber(_, boolean afterAbsence, _)
                    && !afterAbsence;
            advance();
          }
        });
  }
}
