package jigsaw.system;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jigsaw.client.ClusterFolder;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.host.Dialer;
import jigsaw.host.Loop;
import jigsaw.local.LocalCluster;
import jigsaw.net.NettyHost;
import jigsaw.net.link.TlsDialer;

/**
 * A cluster in the fourth window of a mission of {@link Posts}. That window has minutes to run, so
 * nothing happens unless a test makes it happen.
 */
final class Shift implements AutoCloseable {
  static final int POSTS = 5;

  /** The rule "market" has this many sites, all at post 0, which two kinds break. */
  static final int STALLS = 230;

  final Mission mission;
  final LocalCluster cluster;
  final long lastEnded;

  private final NettyHost host;
  private final List<ScriptedAgent> agents = new ArrayList<>();

  /** Starts nothing yet, so that a failed start is still cleaned up. */
  Shift(Path temp) {
    this(temp, 3);
  }

  Shift(Path temp, int nodes) {
    long nowS = System.currentTimeMillis() / 1000;
    long windowS =
        LongStream.range(600, 3600)
            .filter(length -> nowS % length > 10 && nowS % length < 150)
            .findFirst()
            .orElseThrow();
    lastEnded = nowS / windowS - 1;
    mission = mission((lastEnded - 2) * windowS * 1000, windowS * 1000);
    cluster = LocalCluster.create(temp.resolve("cluster"), mission, nodes, Ports.next());
    host = new NettyHost(temp, Throwable::printStackTrace);
  }

  void start() {
    cluster.up();
    Dialer dialer = new TlsDialer(folder().trust(), folder().placement().nodes());
    Loop loop = host.newLoop("agents");
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      agents.add(new ScriptedAgent(mission, agent, dialer, loop));
    }
  }

  ClusterFolder folder() {
    return cluster.folder();
  }

  String console(int node) {
    return folder().placement().nodes().get(node).consoleAddress();
  }

  List<ScriptedAgent> agents() {
    return agents;
  }

  ScriptedAgent agent(String name) {
    return agents.stream().filter(agent -> agent.name.equals(name)).findFirst().orElseThrow();
  }

  void store(ScriptedAgent agent, Event event) {
    agent.untilAnswered(
        replicaOf(agent), () -> agent.send(event), () -> agent.ackedEvents().contains(event.seq()));
  }

  void collect(String name, int post, long timeMs) {
    store(agent(name), agent(name).collectAt(post, timeMs));
  }

  /** Seals the three windows that have ended. */
  void seal(ScriptedAgent agent) {
    agent.untilAnswered(
        replicaOf(agent),
        () -> agent.mark(lastEnded),
        () -> agent.ackedWindows().contains(lastEnded));
  }

  private int replicaOf(ScriptedAgent agent) {
    return Collections.min(
        folder()
            .placement()
            .squadReplicas()
            .get(new Roster(mission).squadOf(agents.indexOf(agent))));
  }

  long pid(int node) {
    return cluster.pid(node).orElseThrow();
  }

  @Override
  public void close() {
    host.close();
    cluster.down();
  }

  private static Mission mission(long startsMs, long windowMs) {
    Mission posts = Posts.mission(POSTS, startsMs, Mission.NO_END);
    RuleSpec jigsaw = posts.rules().get(Posts.JIGSAW);
    List<PlaceSpec> stalls =
        IntStream.range(0, STALLS)
            .mapToObj(i -> new PlaceSpec("stall-" + i, jigsaw.places().getFirst().shape(), 0))
            .toList();
    List<RuleSpec> rules =
        List.of(
            new RuleSpec(
                "jigsaw", "collection", jigsaw.scope(), jigsaw.places(), windowMs, Posts.KINDS),
            posts.rules().get(Posts.BUDGET),
            posts.rules().get(Posts.CROWDING),
            new RuleSpec(
                "market", "collection", jigsaw.scope(), stalls, windowMs, List.of("a", "b")));
    return new Mission(
        "shift", 1, startsMs, Mission.NO_END, windowMs, 40, posts.agents(), posts.areas(), rules);
  }
}
