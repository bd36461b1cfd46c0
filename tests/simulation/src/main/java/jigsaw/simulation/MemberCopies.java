package jigsaw.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.log.RangeSet;
import jigsaw.wire.Placement;

/**
 * Checks that two of a squad's present members have synced each acknowledged event. It sees a move
 * that ends too early, without waiting for the lost disk that would make it matter. Nothing may
 * expire in the run, as a new member never stores that.
 */
final class MemberCopies {
  private static final long LOOK_EVERY_MS = 5;

  private record Checked(int agent, List<Integer> members) {}

  private final Stage stage;
  private final SimNodes cluster;
  private final Map<Checked, RangeSet> checked = new HashMap<>();

  MemberCopies(Stage stage, SimNodes cluster) {
    this.stage = stage;
    this.cluster = cluster;
  }

  void watch() {
    Placement placement = cluster.placement();
    for (int agent = 0; agent < stage.logs().size(); agent++) {
      int squad = stage.setup().rulebook().roster().squadOf(agent);
      check(agent, placement.squadReplicas().get(squad));
    }
    stage.world().after(LOOK_EVERY_MS, this::watch);
  }

  private void check(int agent, List<Integer> members) {
    RangeSet done = checked.computeIfAbsent(new Checked(agent, members), _ -> new RangeSet());
    RangeSet fresh = stage.logs().get(agent).acknowledged().minus(done);
    done.addAll(fresh);
    for (Copies.Item item : Copies.Item.all(agent, fresh, new RangeSet())) {
      if (members.stream().filter(node -> stage.copies().wasSyncedOn(item, node)).count() < 2) {
        stage
            .invariantChecker()
            .broken(
                Invariant.ACKNOWLEDGED_SURVIVES,
                "the members are %s, and %s is %s",
                members,
                item,
                stage.copies().describe(item));
      }
    }
  }
}
