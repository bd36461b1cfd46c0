package jigsaw.shard.state;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.delta.MissionDelta;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.schema.shard.StoredShardConfig;
import jigsaw.schema.shard.StoredShards;
import jigsaw.wire.Placement;

/**
 * One revision of the control group's configuration, as the mission tier needs it.
 *
 * @param placement says which shard has each of the mission's places
 * @param inDoubt whether orders may have been lost in a restore, so that nothing new is decided
 * @param heldFromMs the time of the first planned change, from which nothing is decided until it is
 *     in the mission or cancelled; or {@link Mission#NO_END}
 * @param shownUntilMs see {@link jigsaw.shard.state.FormerEpochs}
 * @param othersLostUntilMs see {@link jigsaw.decide.coverage.LostHistory}
 * @param halted whether the shard takes no input, so that its members can be copied alike
 */
public record ShardConfig(
    long revision,
    Rulebook rules,
    Placement placement,
    boolean inDoubt,
    long heldFromMs,
    Map<String, Long> shownUntilMs,
    Map<String, Long> othersLostUntilMs,
    boolean halted) {

  public ShardConfig(long revision, Rulebook rules, Placement placement) {
    this(revision, rules, placement, false, Mission.NO_END, Map.of(), Map.of(), false);
  }

  /** For a reader that has the earlier one. Of the placement, only places concern it. */
  public StoredShardConfig storedAfter(ShardConfig earlier) {
    Mission mission = rules.mission();
    StoredShardConfig.Builder stored =
        StoredShardConfig.newBuilder()
            .setRevision(revision)
            .setChangeNumber(mission.changeNumber())
            .setInDoubt(inDoubt)
            .setHalted(halted)
            .putAllShownUntilMs(shownUntilMs);
    stored.putAllOthersLostUntilMs(othersLostUntilMs);
    if (heldFromMs != Mission.NO_END) {
      stored.setHeldFromMs(heldFromMs);
    }
    if (mission.changeNumber() != earlier.rules.mission().changeNumber()) {
      stored.setMissionDelta(
          Protos.bytes(out -> MissionDelta.write(earlier.rules.mission(), mission, out)));
      for (int rule = 0; rule < mission.rules().size(); rule++) {
        List<Integer> shards = shardsOf(rule);
        stored.addAddedPlaces(
            StoredShards.newBuilder()
                .addAllShards(shards.subList(earlier.shardsOf(rule).size(), shards.size())));
      }
    }
    return stored.build();
  }

  /** Reads one that follows this. {@code known} spares compiling a mission twice. */
  ShardConfig next(StoredShardConfig stored, ShardConfig known) {
    long nextHeldMs = stored.hasHeldFromMs() ? stored.getHeldFromMs() : Mission.NO_END;
    if (stored.getMissionDelta().isEmpty()) {
      return new ShardConfig(
          stored.getRevision(),
          rules,
          placement,
          stored.getInDoubt(),
          nextHeldMs,
          stored.getShownUntilMsMap(),
          stored.getOthersLostUntilMsMap(),
          stored.getHalted());
    }
    Rulebook next =
        stored.getChangeNumber() == known.rules.mission().changeNumber()
            ? known.rules
            : new Rulebook(
                MissionDelta.read(rules.mission(), Protos.reader(stored.getMissionDelta())));
    return new ShardConfig(
        stored.getRevision(),
        next,
        withAddedPlaces(stored.getAddedPlacesList()),
        stored.getInDoubt(),
        nextHeldMs,
        stored.getShownUntilMsMap(),
        stored.getOthersLostUntilMsMap(),
        stored.getHalted());
  }

  private Placement withAddedPlaces(List<StoredShards> added) {
    return placement.withPlaces(
        IntStream.range(0, added.size())
            .mapToObj(
                rule ->
                    Stream.concat(shardsOf(rule).stream(), added.get(rule).getShardsList().stream())
                        .toList())
            .toList());
  }

  /** The placement may be later than the mission, and differ from member to member. */
  private List<Integer> shardsOf(int rule) {
    List<RuleSpec> specs = rules.mission().rules();
    return rule < specs.size()
        ? placement.shardOfPlace().get(rule).subList(0, specs.get(rule).places().size())
        : List.of();
  }
}
