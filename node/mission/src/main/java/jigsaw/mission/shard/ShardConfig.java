package jigsaw.mission.shard;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.MissionDelta;
import jigsaw.core.spec.RuleSpec;
import jigsaw.wire.Placement;

/**
 * One revision of the control group's configuration, as the mission tier needs it.
 *
 * @param placement says which shard has each of the mission's places
 * @param inDoubt whether orders may have been lost in a restore, so that nothing new is decided
 */
public record ShardConfig(long revision, Rulebook rules, Placement placement, boolean inDoubt) {
  /** In place of a whole mission, as releases up to 0.2.0 wrote it. No mission begins so. */
  private static final byte[] DELTA = {0};

  public ShardConfig(long revision, Rulebook rules, Placement placement) {
    this(revision, rules, placement, false);
  }

  /**
   * Writes it for a reader that has the earlier one. Of the placement, only places concern it.
   * Nothing may follow it.
   */
  void writeAfter(ShardConfig earlier, ByteWriter out) {
    writeMissionAfter(earlier, out);
    if (inDoubt) {
      out.bool(true);
    }
  }

  private void writeMissionAfter(ShardConfig earlier, ByteWriter out) {
    Mission mission = rules.mission();
    out.varint(revision).varint(mission.changeNumber());
    if (mission.changeNumber() == earlier.rules.mission().changeNumber()) {
      out.blob(new byte[0]);
      return;
    }
    MissionDelta.write(earlier.rules.mission(), mission, out.blob(DELTA));
    for (int rule = 0; rule < mission.rules().size(); rule++) {
      List<Integer> shards = shardsOf(rule);
      out.list(
          shards.subList(earlier.shardsOf(rule).size(), shards.size()),
          (shard, to) -> to.varint(shard));
    }
  }

  /** Reads one that follows this. {@code known} spares compiling a mission twice. */
  ShardConfig readNext(ByteReader in, ShardConfig known) {
    long nextRevision = in.varint();
    boolean compiled = in.index() == known.rules.mission().changeNumber();
    byte[] whole = in.blob();
    if (whole.length == 0) {
      return new ShardConfig(nextRevision, rules, placement, readDoubt(in));
    }
    boolean delta = Arrays.equals(whole, DELTA);
    Mission mission = delta ? MissionDelta.read(rules.mission(), in) : MissionCodec.decode(whole);
    return new ShardConfig(
        nextRevision,
        compiled ? known.rules : new Rulebook(mission),
        delta ? readAddedPlaces(mission, in) : Placement.read(in),
        readDoubt(in));
  }

  private static boolean readDoubt(ByteReader in) {
    return in.remaining() > 0 && in.bool();
  }

  private Placement readAddedPlaces(Mission next, ByteReader in) {
    List<List<Integer>> shardOfPlace = new ArrayList<>();
    for (int rule = 0; rule < next.rules().size(); rule++) {
      shardOfPlace.add(
          Stream.concat(shardsOf(rule).stream(), in.list(ByteReader::index).stream()).toList());
    }
    return placement.withPlaces(shardOfPlace);
  }

  /** The placement may be later than the mission, and differ from member to member. */
  private List<Integer> shardsOf(int rule) {
    List<RuleSpec> specs = rules.mission().rules();
    return rule < specs.size()
        ? placement.shardOfPlace().get(rule).subList(0, specs.get(rule).places().size())
        : List.of();
  }
}
