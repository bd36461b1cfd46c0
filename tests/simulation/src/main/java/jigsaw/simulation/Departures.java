package jigsaw.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.core.spec.Mission;
import jigsaw.node.roles.Node;
import jigsaw.shard.query.ShardNeeds;

/**
 * When every shard had heard that an agent's service ends. Until then one could rightly settle a
 * window with the agent's doubt, but never one that the order has fenced.
 */
final class Departures {
  private static final long LOOK_EVERY_MS = 300;
  private static final long LEAD_MS = 3000;

  /** An {@link OrderBurst} plans ends for long after this. They are no departure. */
  private static final long DAY_MS = 86_400_000;

  private final Stage stage;
  private final SimNodes cluster;
  private final Map<Integer, Long> heardMs = new HashMap<>();

  Departures(Stage stage, SimNodes cluster) {
    this.stage = stage;
    this.cluster = cluster;
    stage.world().after(LOOK_EVERY_MS, this::look);
  }

  /** The end of the last window that had begun by then. */
  long heardByMs(int agent) {
    return Math.min(heardMs.getOrDefault(agent, Mission.NO_END), fencedFromMs(agent));
  }

  /** An order is fenced from its own time, or else from when a change for now would apply. */
  private long fencedFromMs(int agent) {
    Configuration latest = cluster.configuration();
    Mission mission = latest.mission();
    String line = "- agent " + mission.agents().get(agent).name() + ":";
    return latest.audit().reversed().stream()
        .filter(entry -> entry.changes().stream().anyMatch(change -> change.startsWith(line)))
        .mapToLong(entry -> entry.atMs() + LEAD_MS + mission.windowMs() / 2)
        .map(soonMs -> mission.endOf(mission.windowOf(soonMs)))
        .map(soonMs -> Math.max(soonMs, mission.service(agent).leavesMs()))
        .findFirst()
        .orElse(Mission.NO_END);
  }

  private void look() {
    Node node = cluster.anyNode();
    if (node != null) {
      Configuration known = node.administration().current();
      Mission mission = known.mission();
      List<Integer> leaving =
          IntStream.range(0, mission.agents().size())
              .filter(agent -> mission.service(agent).isOverBy(stage.mission().endsMs() + DAY_MS))
              .filter(agent -> !heardMs.containsKey(agent))
              .boxed()
              .toList();
      if (!leaving.isEmpty()) {
        cluster.whenDone(node.missionTier().needs(), shards -> note(known, leaving, shards));
      }
    }
    stage.world().after(LOOK_EVERY_MS, this::look);
  }

  private void note(Configuration known, List<Integer> leaving, List<ShardNeeds> shards) {
    if (shards.stream().allMatch(shard -> shard.revision() >= known.revision())) {
      long nowMs = shards.stream().mapToLong(ShardNeeds::timeMs).max().orElseThrow();
      long endMs = known.mission().endOf(known.mission().windowOf(nowMs));
      leaving.forEach(agent -> heardMs.putIfAbsent(agent, endMs));
    }
  }
}
