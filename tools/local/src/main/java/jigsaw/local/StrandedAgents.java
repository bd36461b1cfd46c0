package jigsaw.local;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.UnreachableException;
import jigsaw.client.reading.Polling;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.wire.Placement;
import tools.jackson.databind.JsonNode;

/**
 * Finds the agents that might know no node, were one more to go. Every agent knows the nodes that
 * the cluster was made with, and any that it has had a link to. One that knows no node of its own
 * region asks another region's first nodes.
 */
public final class StrandedAgents {
  /** An agent that is in range has followed a move by then. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final int MOST_NAMED = 5;

  private final ClusterClient client;
  private final int founders;
  private final int leaving;
  private final Set<String> unsure = new TreeSet<>();
  private boolean founderStays;

  private StrandedAgents(ClusterFolder folder, String leaving) {
    client = ClusterClient.connect(folder);
    founders = folder.placement().nodes().size();
    this.leaving = client.placement().indexOf(leaving);
    Mission mission = client.mission();
    long nowMs = client.nowMs();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      ServicePeriod service = mission.service(agent);
      if (!mission.isGuest(agent) && !service.lost() && !service.isOverBy(nowMs)) {
        unsure.add(mission.agents().get(agent).name());
      }
    }
  }

  /**
   * Returns if every agent in service knows a live node besides this one.
   *
   * @throws UnreachableException with the agents that may not
   */
  public static void requireNoneWithout(ClusterFolder folder, String node) {
    StrandedAgents own = new StrandedAgents(folder, node);
    requireNone(own, node);
    if (own.founderStays || own.leaving >= own.founders) {
      return;
    }
    for (ClusterFolder other : folder.whole().parts()) {
      if (!other.region().equals(folder.region())) {
        ifAnswering(other, node).ifPresent(agents -> requireNone(agents, node));
      }
    }
  }

  /** The drain has already waited for each silent region that the node may mirror. */
  private static Optional<StrandedAgents> ifAnswering(ClusterFolder region, String leaving) {
    try {
      return Optional.of(new StrandedAgents(region, leaving));
    } catch (UnreachableException _) {
      return Optional.empty();
    }
  }

  private static void requireNone(StrandedAgents agents, String node) {
    if (!Polling.until(PATIENCE, agents::look)) {
      List<String> named = agents.unsure.stream().limit(MOST_NAMED).toList();
      int more = agents.unsure.size() - named.size();
      throw new UnreachableException(
          ("%s holds nothing, but stays on: it may be the only node known to %s%s.%n"
                  + "Run this again once they are back, retired or declared lost. If you end it with"
                  + " 'jigsaw cluster revoke', they may need latest-placement.bin.")
              .formatted(node, String.join(", ", named), more > 0 ? " and " + more + " more" : ""));
    }
  }

  private boolean look() {
    List<Placement.Node> nodes = client.placement().nodes();
    for (int node = 0; node < nodes.size() && !founderStays; node++) {
      if (node != leaving && !nodes.get(node).isRevoked()) {
        excuseThoseWhoKnow(node);
      }
    }
    return unsure.isEmpty();
  }

  private void excuseThoseWhoKnow(int node) {
    JsonNode told;
    try {
      told = client.documentOf(node, "node", "clocks", "true");
    } catch (IOException _) {
      return; // A node that is down sends no agent anywhere.
    }
    if (told.path("drained").valueStream().anyMatch(told.path("node")::equals)) {
      return;
    }
    if (node < founders) {
      founderStays = true;
      unsure.clear();
    } else {
      unsure.removeAll(told.path("clock_offsets_ms").propertyNames());
    }
  }
}
