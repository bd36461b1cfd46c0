package jigsaw.swarm.play;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.client.ClusterFolder;
import jigsaw.client.HomeFinder;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.net.link.TlsDialer;
import jigsaw.summary.AgentMonitor;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.SigningKey;

/** Where each agent of a trace serves. On a regional cluster it has another index at its home. */
final class Enrolments {
  /** What the agents of one region work by. */
  record Region(Rulebook rulebook, Placement placement, TlsDialer dialer) {}

  private final ClusterFolder cluster;
  private final Mission whole;
  private final List<String> secrets;
  private final Map<String, String> homes = new HashMap<>();
  private final Map<String, Region> regions = new ConcurrentHashMap<>();

  Enrolments(ClusterFolder cluster, long endsMs) {
    this.cluster = cluster;
    whole = cluster.mission().endingAt(endsMs);
    secrets = cluster.agentSecrets();
    HomeFinder.ofAgents(cluster, whole.agents().stream().map(AgentSpec::name).toList())
        .forEach((home, names) -> names.forEach(name -> homes.put(name, home.region())));
  }

  /** The mission by which the trace numbers its agents. */
  Mission whole() {
    return whole;
  }

  SigningKey keyOf(int agent) {
    return SigningKey.fromBase64(secrets.get(agent));
  }

  Region region(String name) {
    return regions.computeIfAbsent(name, this::read);
  }

  String homeOf(int agent) {
    return Objects.requireNonNull(homes.get(whole.agents().get(agent).name()));
  }

  int indexAtHome(int agent) {
    return region(homeOf(agent)).rulebook.roster().agentNamed(whole.agents().get(agent).name());
  }

  /** On any thread. */
  AgentMonitor newMonitor(int agent) {
    return new AgentMonitor(region(homeOf(agent)).rulebook, indexAtHome(agent));
  }

  private Region read(String name) {
    ClusterFolder home = cluster.region(name);
    Placement placement = home.latestPlacement();
    return new Region(
        new Rulebook(home.mission().endingAt(whole.endsMs())),
        placement,
        new TlsDialer(home.trust(), placement.nodes()));
  }
}
