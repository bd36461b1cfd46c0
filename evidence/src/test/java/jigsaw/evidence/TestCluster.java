package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.Release;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.PlacementAuthority;
import jigsaw.evidence.query.AgentProblem;
import jigsaw.evidence.query.CopyCheck;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.query.MoveProgress;
import jigsaw.evidence.query.TierStatus;
import jigsaw.evidence.store.StoreSettings;
import jigsaw.host.Loop;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.wire.Membership;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.keys.SigningKey;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;

/**
 * Squad replicas on nodes 0 to 2 and a spare on 3, a stand-in shard on 4 and 5, and agents. Agents
 * 0 and 1 are one squad and 2 and 3 another. All stay in one zone, whose budget is 100 a minute.
 */
final class TestCluster {
  static final String MISSION = "test";
  static final long WINDOW_MS = 10_000;
  static final int LAT_E7 = 540_000_000;
  static final int LON_E7 = 10_000_000;
  static final int AGENTS = 4;
  static final int SPARE = 3;
  static final List<Integer> SHARD_MEMBERS = List.of(4, 5);

  final World world;
  final Rulebook rulebook;
  final StandInShard shard;
  private final Map<Integer, SquadTier> tiers = new HashMap<>();
  private Rulebook known;
  private final Machine robots;
  private final Loop robotLoop;
  Placement placement = placement(List.of(0, 1, 2));
  boolean restored;
  private boolean startsWithLostData;

  TestCluster(long seed) {
    this(seed, List.of());
  }

  /** With any kinds, the zone is also a site at which they must not all be collected. */
  TestCluster(long seed, List<String> kinds) {
    this(seed, kinds, 100);
  }

  TestCluster(long seed, List<String> kinds, long budget) {
    world = new World(seed);
    // Tests see the path that users get, unless they run under a release of their own.
    Release finalized = new Release(Release.NAME, Release.current().newestFormat());
    finalized.use(finalized.newestFormat());
    world.runProgramsBy(
        (_, code) ->
            (Release.current().name().equals(Release.NAME) ? finalized : Release.current())
                .run(code));
    rulebook = new Rulebook(mission(kinds, budget));
    placement = placement.withPlaces(Collections.nCopies(rulebook.rules().size(), List.of(0)));
    known = rulebook;
    for (int node = 0; node <= SPARE; node++) {
      int index = node;
      world.addMachine().boot(host -> tiers.put(index, start(host)));
    }
    shard = new StandInShard(world, rulebook, List.of(world.addMachine(), world.addMachine()));
    robots = world.addMachine();
    robotLoop = robots.host().newLoop("agents");
    world.runFor(500);
  }

  /** As after the loss of its disk, if the last agent has joined since the mission began. */
  void restartWithoutLastAgent(int node) {
    Mission mission = rulebook.mission();
    Rulebook before =
        new Rulebook(
            new Mission(
                MISSION,
                1,
                mission.startsMs(),
                mission.endsMs(),
                WINDOW_MS,
                mission.positionErrorM(),
                mission.agents().subList(0, AGENTS - 1),
                mission.areas(),
                mission.rules()));
    restartKnowing(node, before);
  }

  /** All stop before any starts again. A real node knows by its witness that its disk is empty. */
  void emptyDisks(int... nodes) {
    IntStream.of(nodes).mapToObj(this::node).forEach(Machine::crash);
    startsWithLostData = true;
    for (int node : nodes) {
      node(node).disk().wipe();
      node(node).restart();
    }
    startsWithLostData = false;
  }

  /** A real node has its configuration confirmed before it takes part. */
  void restartKnowing(int node, Rulebook confirmed) {
    known = confirmed;
    node(node).restart();
    known = rulebook;
  }

  private SquadTier start(SimHost host) {
    SquadTier tier =
        new SquadTier(
            host,
            host.peers(),
            new PlacementAuthority() {
              @Override
              public void askVersion(LongConsumer answer) {
                answer.accept(placement.version());
              }

              @Override
              public boolean hasBeenRestored() {
                return restored;
              }
            },
            known,
            placement,
            StoreSettings.DEFAULT);
    if (startsWithLostData) {
      tier.noteLostData();
    }
    tier.confirm();
    host.acceptByFirstFrame(tier::loopFor, tier::accept);
    return tier;
  }

  static SigningKey key(int agent) {
    byte[] seed = new byte[SigningKey.SEED_BYTES];
    seed[0] = (byte) agent;
    return new SigningKey(seed);
  }

  static String name(int agent) {
    return "d-" + agent;
  }

  private static Mission mission(List<String> kinds, long under) {
    List<AgentSpec> agents = new ArrayList<>();
    for (int agent = 0; agent < AGENTS; agent++) {
      agents.add(
          new AgentSpec(
              name(agent),
              "squad-" + agent / 2,
              "region",
              new Fix(World.START_MS, LAT_E7, LON_E7),
              20,
              kinds,
              0,
              AgentSpec.UNLIMITED,
              AgentSpec.NO_AREA,
              key(agent).publicBase64()));
    }
    Envelope box = new Envelope(new Coordinate(LON_E7, LAT_E7));
    box.expandBy(100_000);
    PlaceSpec zone = new PlaceSpec("zone", new GeometryFactory().toGeometry(box), under);
    RuleSpec budget =
        new RuleSpec("budget", "budget", RuleSpec.Scope.REACH, List.of(zone), 60_000, List.of());
    RuleSpec sites =
        new RuleSpec("sites", "collection", RuleSpec.Scope.REACH, List.of(zone), 60_000, kinds);
    return new Mission(
        MISSION,
        1,
        World.START_MS,
        Mission.NO_END,
        WINDOW_MS,
        30,
        agents,
        List.of(),
        kinds.isEmpty() ? List.of(budget) : List.of(budget, sites));
  }

  private static Placement placement(List<Integer> replicas) {
    return new Placement(
        1,
        IntStream.rangeClosed(0, SPARE)
            .mapToObj(node -> new Placement.Node("n" + node, "", "host", 1, 2, 3))
            .toList(),
        2,
        List.of(replicas, replicas),
        List.of(SHARD_MEMBERS),
        List.of(),
        List.of(List.of(0)));
  }

  /** Adds a rule with a lookback of an hour for the same zone. Only the shard hears of it. */
  Rulebook addHourlyBudget(long under, long fromMs) {
    Mission current = shard.mission();
    PlaceSpec zone =
        new PlaceSpec("zone", current.rules().getFirst().places().getFirst().shape(), under);
    List<RuleSpec> rules = new ArrayList<>(current.rules());
    rules.add(
        new RuleSpec(
            "hourly-" + rules.size(),
            "budget",
            RuleSpec.Scope.REACH,
            List.of(zone),
            3_600_000,
            List.of()));
    Rulebook changed =
        new Rulebook(
            Amendment.apply(current, rulebook.mission().withRules(rules), fromMs).mission());
    placement =
        placement
            .withPlaces(Collections.nCopies(rules.size(), List.of(0)))
            .withVersion(placement.version() + 1);
    shard.follow(changed);
    return changed;
  }

  /** Takes both squads through a whole move, as the control group would. */
  void move(int leaver, int learner) {
    step(squad -> squad.begin(leaver, learner));
    finishMove();
  }

  void finishMove() {
    while (membership().isMoving()) {
      awaitCaughtUp();
      step(Membership::advance);
    }
  }

  void step(UnaryOperator<Membership> step) {
    step(step, List.copyOf(tiers.keySet()));
  }

  void step(UnaryOperator<Membership> step, List<Integer> nodesTold) {
    Membership next = step.apply(membership());
    placement = placement.withMemberships(Map.of(0, next, 1, next));
    nodesTold.forEach(this::tell);
  }

  void tell(int node) {
    tier(node).apply(placement);
  }

  private Membership membership() {
    return placement.membership(0);
  }

  /** Whether the move may take its next step. */
  boolean isCaughtUp() {
    return membership().awaited().stream().allMatch(this::isCaughtUp);
  }

  boolean isCaughtUp(int node) {
    return get(tier(node).moveProgress())
        .containsAll(
            Stream.of(0, 1)
                .map(
                    squad ->
                        new MoveProgress(
                            squad, membership().epoch(), MoveProgress.Status.CAUGHT_UP))
                .toList());
  }

  void awaitCaughtUp() {
    for (int left = 400; left > 0 && !isCaughtUp(); left--) {
      world.runFor(50);
    }
    assertThat(isCaughtUp()).as("caught up in %s", membership()).isTrue();
  }

  Machine node(int node) {
    return world.machine(node);
  }

  SquadTier tier(int node) {
    return Objects.requireNonNull(tiers.get(node));
  }

  TestLink dial(int node, Function<byte[], FromAgent.Hello> hello) {
    return new TestLink(robots.host().dialer(), node, robotLoop, hello);
  }

  TestLink dial(int agent, int node) {
    return dial(node, binding -> key(agent).hello(MISSION, name(agent), world.wallMs(), binding));
  }

  TestLink connect(int agent, int node) {
    TestLink link = dial(agent, node);
    await(link::isWelcome, 1000);
    return link;
  }

  void await(BooleanSupplier condition, long limitMs) {
    assertThat(world.runUntil(condition, limitMs)).as("met within %d ms", limitMs).isTrue();
  }

  /** Sends events through a node and waits until all are acknowledged. */
  void store(int node, EventBatch batch) {
    TestLink link = connect(batch.agent(), node);
    link.replay(batch);
    await(() -> link.hasAck(batch), 10_000);
  }

  Event emit(long seq, long amount) {
    return Event.emit(0, LAT_E7, LON_E7, amount).stamped(seq, world.wallMs());
  }

  EventBatch emission(int agent, long seq, long amount) {
    return new EventBatch(agent, List.of(emit(seq, amount)));
  }

  /** The same events whenever it is asked, all in the mission's first instant. */
  static EventBatch positions(int agent, long first, long last) {
    return positionsAt(World.START_MS, agent, first, last);
  }

  static EventBatch positionsAt(long timeMs, int agent, long first, long last) {
    List<Event> events = new ArrayList<>();
    for (long seq = first; seq <= last; seq++) {
      events.add(Event.position(0, LAT_E7 + (int) (seq % 100), LON_E7).stamped(seq, timeMs));
    }
    return new EventBatch(agent, events);
  }

  /** The signed marker of the mission's first window, which holds these events. */
  Marker firstMarker(int agent, List<Event> events) {
    DigestChain chain = new DigestChain(WINDOW_MS);
    events.forEach(chain::add);
    long window = rulebook.mission().firstWindow();
    Marker account = new Marker(agent, window, events.size(), chain.close(), true, new byte[0]);
    return key(agent).sign(MISSION, name(agent), account);
  }

  private <T> T get(CompletableFuture<T> future) {
    await(future::isDone, 5000);
    return future.join();
  }

  TierStatus status(int node) {
    return get(tier(node).status());
  }

  CopyCheck checkCopies(int node) {
    return get(tier(node).checkCopies());
  }

  long counter(int node, Counters.Name name) {
    return status(node).counters().getOrDefault(name.name().toLowerCase(Locale.ROOT), 0L);
  }

  List<AgentProblem.Cause> problems(int node, int agent) {
    return status(node).agents().get(agent).problems().stream().map(AgentProblem::cause).toList();
  }

  EvidencePage page(int node, int agent, long fromSeq) {
    return get(tier(node).evidence(agent, fromSeq));
  }

  List<Event> evidence(int node, int agent) {
    List<Event> all = new ArrayList<>();
    while (true) {
      EvidencePage page = page(node, agent, all.isEmpty() ? 1 : all.getLast().seq() + 1);
      assertThat(page).isInstanceOf(EvidencePage.Events.class);
      if (!all.addAll(((EvidencePage.Events) page).events())) {
        return all;
      }
    }
  }
}
