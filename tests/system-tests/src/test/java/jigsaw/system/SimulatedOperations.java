package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import jigsaw.agent.Agent;
import jigsaw.agent.AgentGroup;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.GroupListener;
import jigsaw.agent.Trouble;
import jigsaw.agent.mission.Member;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.api.configuration.Order;
import jigsaw.control.admin.Administration;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.store.StoreSettings;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.node.roles.Node;
import jigsaw.node.roles.PlacedGroups;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.SigningKey;

/** Whole nodes and real agents that record five positions a second, for an operator to disturb. */
final class SimulatedOperations {
  static final int MACHINES = 6;

  /** See {@link BeforeAndAfterFinalize}. */
  static final ThreadLocal<Boolean> FINALIZED = ThreadLocal.withInitial(() -> true);

  final World world;
  final Mission mission;
  final Map<Integer, Node> nodes = new TreeMap<>();
  final Machine robots;
  final Configuration first;

  /** For the nodes that start from now on. */
  StoreSettings storeSettings = StoreSettings.DEFAULT;

  private final Map<Integer, Agent> agents = new TreeMap<>();
  private final Map<Integer, RangeSet> acknowledged = new TreeMap<>();
  private IntFunction<SigningKey> keys = Posts::key;
  private int orders;

  SimulatedOperations(long seed) {
    this(seed, Posts.mission(1, World.START_MS, Mission.NO_END));
  }

  SimulatedOperations(long seed, Mission mission) {
    this(seed, mission, SimulatedOperations::at);
  }

  SimulatedOperations(long seed, Mission mission, IntFunction<Placement.Node> founder) {
    this(seed, FINALIZED.get(), mission, founder);
  }

  SimulatedOperations(long seed, boolean finalized, Mission mission) {
    this(seed, finalized, mission, SimulatedOperations::at);
  }

  private SimulatedOperations(
      long seed, boolean finalized, Mission mission, IntFunction<Placement.Node> founder) {
    this.mission = mission;
    world = new World(seed);
    IntStream.range(0, MACHINES).forEach(_ -> world.addMachine());
    List<Placement.Node> founders = IntStream.range(0, 3).mapToObj(founder).toList();
    Configuration planned = new Configuration(mission, PlacementPlanner.plan(mission, founders, 1));
    first = finalized ? FormatSetting.forNewCluster(planned) : planned;
    IntStream.range(0, 3).forEach(this::boot);
    robots = world.addMachine();
    robots.boot(this::startAgents);
    await(
        () ->
            nodes.size() == 3
                && nodes.values().stream().allMatch(node -> node.awaited().isEmpty()));
  }

  static Placement.Node at(int node) {
    return new Placement.Node("n" + node, "", "host-" + node, 1, 2, 3);
  }

  void boot(int index) {
    boot(index, UnaryOperator.identity());
  }

  void boot(int index, UnaryOperator<Host> wrap) {
    world
        .machine(index)
        .boot(
            host -> {
              Node node =
                  new Node(
                      wrap.apply(host),
                      remembering(host.peers()),
                      1,
                      first,
                      ControlSettings.DEFAULT,
                      storeSettings);
              host.acceptByFirstFrame(node.squads()::loopFor, node.squads()::accept);
              nodes.put(index, node);
            });
  }

  /** A node's folder keeps the latest placement outside its data. */
  private Peers remembering(Peers peers) {
    Node earlier = nodes.get(peers.self());
    Placement last = earlier == null ? first.placement() : earlier.control().current().placement();
    return new Peers() {
      @Override
      public int self() {
        return peers.self();
      }

      @Override
      public String nameOf(int node) {
        return at(node).name();
      }

      @Override
      public long incarnation() {
        return peers.incarnation();
      }

      @Override
      public boolean send(int node, String topic, byte[] message) {
        return peers.send(node, topic, message);
      }

      @Override
      public void listen(String topic, Loop loop, Receiver receiver) {
        peers.listen(topic, loop, receiver);
      }

      @Override
      public List<Integer> rememberedMembers(String group) {
        return PlacedGroups.of(last).getOrDefault(group, List.of());
      }
    };
  }

  Node node(int index) {
    return Objects.requireNonNull(nodes.get(index));
  }

  Agent agent(int index) {
    return Objects.requireNonNull(agents.get(index));
  }

  void restartAgentsWith(IntFunction<SigningKey> newKeys) {
    keys = newKeys;
    robots.kill();
    robots.restart();
  }

  private void startAgents(SimHost host) {
    Loop loop = host.newLoop("agents");
    List<Member> members =
        IntStream.range(0, mission.agents().size())
            .mapToObj(agent -> new Member(agent, keys.apply(agent), host.dialer()))
            .toList();
    AgentGroup.Setup setup =
        new AgentGroup.Setup(
            new Rulebook(mission), first.placement(), AgentSettings.DEFAULT, loop::wallMs);
    AgentGroup group =
        new AgentGroup(
            host,
            loop,
            "spool",
            setup,
            members,
            new GroupListener() {
              @Override
              public void acknowledged(int agent, long firstSeq, long lastSeq) {
                acknowledgedOf(agent).add(firstSeq, lastSeq);
              }

              @Override
              public void trouble(Trouble trouble) {}
            });
    group.agents().forEach(agent -> agents.put(agent.index(), agent));
    loop.execute(
        () -> {
          group.start(0);
          record(loop);
        });
  }

  private void record(Loop loop) {
    agents.forEach(
        (index, agent) ->
            agent.record(
                Event.position(
                    loop.wallMs(), Posts.outsideLatE7(index / Posts.CREW), Posts.LON_E7)));
    loop.schedule(200_000, () -> record(loop));
  }

  RangeSet acknowledgedOf(int agent) {
    return acknowledged.computeIfAbsent(agent, _ -> new RangeSet());
  }

  void order(int node, Administration.Change change) {
    Order order = new Order("order " + orders++, "a test", "change", "to see");
    await(node(node).administration().commit(order, change));
  }

  void await(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, 30_000)).as("met in time").isTrue();
  }

  <T> T await(CompletableFuture<T> future) {
    await(future::isDone);
    return future.join();
  }

  /** Lets the present window end, and returns the mission's status a moment later. */
  MissionStatus statusAfterWindow(int node) {
    world.runFor(mission.endOf(mission.windowOf(world.wallMs())) + 4000 - world.wallMs());
    return await(node(node).missionTier().queries().status());
  }

  RangeSet stored(int node, int agent) {
    RangeSet stored = new RangeSet();
    for (int page = 0; page < 100; page++) {
      EvidencePage read = await(node(node).squads().evidence(agent, stored.max() + 1));
      List<Event> events = ((EvidencePage.Events) read).events();
      events.forEach(event -> stored.add(event.seq(), event.seq()));
      if (events.isEmpty()) {
        break;
      }
    }
    return stored;
  }
}
