package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.configuration.Order;
import jigsaw.api.feed.Selection;
import jigsaw.control.admin.Administration;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.store.StoreSettings;
import jigsaw.host.Loop;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.node.roles.Node;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.Placement;

/**
 * Three whole nodes and the scripted agents of two {@link Posts}, in virtual time. An exception on
 * any node's loop fails the test.
 */
final class SimulatedCluster {
  private static final int POSTS = 2;
  private static final List<Integer> NODES = List.of(0, 1, 2);

  final World world;
  final Mission mission;
  final List<ScriptedAgent> agents = new ArrayList<>();
  private final Map<Integer, Node> nodes = new HashMap<>();

  /** The mission began that long ago, so what is dated before now is a replay. */
  SimulatedCluster(long seed, long ageMs, long endsMs) {
    world = new World(seed);
    mission = Posts.mission(POSTS, World.START_MS - ageMs, endsMs);
    Placement placement =
        new Placement(
            1,
            NODES.stream().map(node -> new Placement.Node("n" + node, "", "", 0, 0, 0)).toList(),
            1,
            List.of(NODES, NODES),
            List.of(NODES),
            NODES,
            Collections.nCopies(mission.rules().size(), Collections.nCopies(POSTS, 0)));
    NODES.forEach(_ -> world.addMachine());
    NODES.forEach(node -> world.machine(node).boot(host -> start(host, placement)));
    awaitServing();
    SimHost robots = world.addMachine().host();
    Loop loop = robots.newLoop("agents");
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      agents.add(new ScriptedAgent(mission, agent, robots.dialer(), loop).connect(agent % 3));
    }
  }

  private void start(SimHost host, Placement placement) {
    Node node =
        new Node(
            host,
            host.peers(),
            1,
            new Configuration(mission, placement),
            ControlSettings.DEFAULT,
            StoreSettings.DEFAULT);
    host.acceptByFirstFrame(node.squads()::loopFor, node.squads()::accept);
    nodes.put(host.peers().self(), node);
  }

  void awaitServing() {
    await(() -> nodes.values().stream().allMatch(node -> node.awaited().isEmpty()));
    world.runFor(500);
  }

  List<ScriptedAgent> crew(int post) {
    return agents.subList(Posts.CREW * post, Posts.CREW * (post + 1));
  }

  long lastEndedWindow() {
    return mission.windowOf(world.wallMs()) - 1;
  }

  int shardLeader() {
    return Objects.requireNonNull(nodes.get(0)).missionTier().groups().getFirst().leader();
  }

  MissionQueries queries(int node) {
    return Objects.requireNonNull(nodes.get(node)).missionTier().queries();
  }

  Mission latestMission() {
    return Objects.requireNonNull(nodes.get(0)).administration().current().mission();
  }

  void order(Administration.Change change) {
    Order order = new Order("order at " + world.wallMs(), "a test", "change", "to see");
    await(Objects.requireNonNull(nodes.get(0)).administration().commit(order, change));
  }

  void await(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, 20_000)).as("met in time").isTrue();
  }

  <T> T await(CompletableFuture<T> future) {
    await(future::isDone);
    return future.join();
  }

  /** What node 0 can tell of the selection now. */
  List<Verdict> verdicts(Selection selection) {
    VerdictScan scan = queries(0).verdicts(selection);
    List<Verdict> verdicts = new ArrayList<>();
    VerdictScan.Page page;
    do {
      page = await(scan.next());
      assertThat(page.unavailable()).isEmpty();
      verdicts.addAll(page.verdicts());
    } while (!page.last());
    return verdicts;
  }

  Verdict verdict(int rule, int post, long window) {
    return verdicts(
            new Selection(rule, Posts.place(post), mission.startOf(window), mission.endOf(window)))
        .getFirst();
  }

  List<Verdict> breaches(ScriptedAgent agent) {
    return verdicts(new Selection(Verdict.LIMITS, agent.name, 0, Mission.NO_END));
  }

  List<Event> evidence(int node, int agent) {
    List<Event> all = new ArrayList<>();
    while (true) {
      long fromSeq = all.isEmpty() ? 1 : all.getLast().seq() + 1;
      EvidencePage page =
          await(Objects.requireNonNull(nodes.get(node)).squads().evidence(agent, fromSeq));
      assertThat(page).isInstanceOf(EvidencePage.Events.class);
      if (!all.addAll(((EvidencePage.Events) page).events())) {
        return all;
      }
    }
  }
}
