package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.agent.Agent;
import jigsaw.agent.AgentGroup;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.GroupListener;
import jigsaw.agent.Trouble;
import jigsaw.agent.mission.Member;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RestoreMark;
import jigsaw.api.feed.Selection;
import jigsaw.api.region.RegionMap;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.Founding;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.bytes.Release;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RangeSet;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.SummedZone;
import jigsaw.core.verdict.Verdict;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.store.StoreSettings;
import jigsaw.host.Loop;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.node.roles.Node;
import jigsaw.regions.mirror.Partners;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.SigningKey;

/**
 * The {@link Borderland} on nine nodes, with real agents that stay where they start. West is n1 to
 * n3, east n4 to n6 and far n7 to n9, and each is mirrored by the next. Only w-1, e-1 and f-1 are
 * enrolled, and w-3 beside w-1, so no place is shared unless a test adds more.
 */
final class ThreeRegions {
  static final int MACHINES = 12;
  static final long WINDOW_MS = Borderland.mission().windowMs();

  /** A robot of this name is jammed from the start. */
  static final String JAMMED = "jammed";

  static final Administration.Change NOTE = (current, _) -> new Outcome(current, List.of());

  final World world;
  final Founding founding;
  final List<Trouble> troubles = new ArrayList<>();
  final Map<Integer, SimProcess> processes = new TreeMap<>();
  private final Map<String, Robot> robots = new TreeMap<>();
  private final Set<Integer> restored = new HashSet<>();
  private int orders;

  ThreeRegions(long seed, AgentSpec... more) {
    this(
        seed,
        Stream.concat(
                Stream.of(
                    Borderland.agent("w-1", "west", 0, 300),
                    Borderland.agent("w-3", "west", 40, 300),
                    Borderland.agent("e-1", "east", Borderland.EAST_M, 300),
                    Borderland.agent("f-1", "far", Borderland.FAR_M, 300)),
                Stream.of(more))
            .toList());
  }

  /** With the borderland's own roster, of which w-2 and e-2 reach the border. */
  static ThreeRegions withBorder() {
    ThreeRegions regions = new ThreeRegions(1, Borderland.mission().agents());
    regions.intoNextWindow(WINDOW_MS + 500);
    return regions;
  }

  private ThreeRegions(long seed, List<AgentSpec> roster) {
    this(seed, Borderland.mission().withAgents(roster), SummedZone.MOST_GUESTS);
  }

  /** A zone that would make more guests than that is summed. */
  ThreeRegions(long seed, Mission mission, int mostGuests) {
    this(seed, Founding.of(withKeys(mission), nodesByRegion(), 1, mostGuests));
    Borderland.REGIONS.forEach(this::awaitMirrored);
  }

  /** For comparison: the same mission on n1 to n3, with no regions. */
  static ThreeRegions undivided(long seed, Mission mission) {
    Mission whole = withKeys(mission);
    Placement placement = PlacementPlanner.plan(whole, List.of(at(1), at(2), at(3)), 1);
    return new ThreeRegions(
        seed, new Founding(whole, List.of(new Configuration(whole, placement))));
  }

  /** The same regions, as a cluster that has been upgraded and not yet finalized. */
  static ThreeRegions unfinalized() {
    Founding made = Founding.of(withKeys(Borderland.mission()), nodesByRegion(), 1);
    List<Configuration> regions =
        made.regions().stream()
            .map(first -> FormatSetting.with(first, Release.BASE_FORMAT))
            .toList();
    World world = new World(1);
    Stage.givePrograms(world);
    return new ThreeRegions(world, new Founding(made.whole(), regions));
  }

  private ThreeRegions(long seed, Founding founding) {
    this(new World(seed), founding);
  }

  private ThreeRegions(World world, Founding founding) {
    this.founding = founding;
    this.world = world;
    IntStream.range(0, MACHINES).forEach(_ -> world.addMachine());
    for (Configuration first : founding.regions()) {
      first.placement().nodes().forEach(node -> boot(node.name(), first, first.placement()));
    }
    for (AgentSpec agent : founding.whole().agents()) {
      founding.regions().stream()
          .filter(
              first ->
                  !first.mission().homes().isSlice()
                      || first.region().equals(founding.whole().homes().homeOfSquad(agent.squad())))
          .forEach(home -> robots.put(agent.name(), new Robot(agent, home)));
    }
    Optional.ofNullable(robots.get(JAMMED)).ifPresent(robot -> robot.machine.radio().jam());
  }

  private static Mission withKeys(Mission mission) {
    return mission.withAgents(mission.agents().stream().map(ThreeRegions::keyed).toList());
  }

  private static SequencedMap<String, List<Placement.Node>> nodesByRegion() {
    SequencedMap<String, List<Placement.Node>> nodes = new LinkedHashMap<>();
    for (String region : Borderland.REGIONS) {
      nodes.put(region, machinesOf(region).stream().map(machine -> at(machine + 1)).toList());
    }
    return nodes;
  }

  static Placement.Node at(int number) {
    return new Placement.Node("n" + number, "", "host-" + number, 1, 2, 3);
  }

  void boot(String name, String region, Placement known) {
    boot(name, founding.region(region), known);
  }

  private void boot(String name, Configuration first, Placement known) {
    machine(name)
        .boot(
            host ->
                processes.put(
                    host.machine().node(),
                    new SimProcess(
                        markedIfRestored(host),
                        first,
                        known,
                        ControlSettings.DEFAULT,
                        new StoreSettings(8 << 10, 10_000_000))));
  }

  private SimHost markedIfRestored(SimHost host) {
    if (restored.remove(host.machine().node())) {
      RestoreMark.put(host.disk(RestoreMark.FOLDER), 1L + host.machine().node());
    }
    return host;
  }

  /** Starts the region's nodes with the mark that {@code cluster restore} leaves. */
  void restartAsRestored(String region) {
    restored.addAll(machinesOf(region));
    machinesOf(region).forEach(machine -> world.machine(machine).restart());
  }

  /** For an agent that an order has added. */
  void startRobot(String region, String name) {
    startRobot(configuration(region), name);
  }

  void startRobot(Configuration home, String name) {
    Mission mission = home.mission();
    robots.put(name, new Robot(mission.agents().get(new Roster(mission).agentNamed(name)), home));
  }

  /** Those of its first nodes. */
  static List<Integer> machinesOf(String region) {
    int first = 3 * Borderland.REGIONS.indexOf(region);
    return List.of(first, first + 1, first + 2);
  }

  Configuration configuration(String region) {
    return nodesOf(region).stream()
        .map(node -> node.control().current())
        .max(Comparator.comparingLong(Configuration::revision))
        .orElseThrow();
  }

  Mission slice(String region) {
    return configuration(region).mission();
  }

  Machine machine(String name) {
    return robots.containsKey(name)
        ? robot(name).machine
        : world.machine(SimProcess.machineOf(name));
  }

  Optional<Node> running(String name) {
    return Optional.ofNullable(processes.get(SimProcess.machineOf(name)))
        .flatMap(process -> process.node(name));
  }

  Node node(String name) {
    return running(name).orElseThrow();
  }

  Robot robot(String name) {
    return Objects.requireNonNull(robots.get(name));
  }

  /** The latest entry that any running founder knows. */
  RegionMap.Region entryOf(String region) {
    return IntStream.rangeClosed(1, 9)
        .boxed()
        .flatMap(number -> running("n" + number).stream())
        .flatMap(node -> node.control().current().regionMap().region(region).stream())
        .reduce((one, other) -> other.isAfter(one) ? other : one)
        .orElseThrow();
  }

  List<Node> nodesOf(String region) {
    return Partners.inService(entryOf(region))
        .flatMap(node -> running(node.name()).stream())
        .toList();
  }

  Node any(String region) {
    return nodesOf(region).getLast();
  }

  /** Waits until the mirror has all that was acknowledged so far. */
  void awaitMirrored(String region) {
    long nowMs = world.wallMs();
    await(
        "the mirror of " + region,
        30_000,
        () -> any(region).guard().orElseThrow().status().throughMs() > nowMs);
  }

  void burn(String... names) {
    for (String name : names) {
      machine(name).crash();
      machine(name).disk().wipe();
    }
  }

  /** Between those nodes or regions and all others, both ways. Agents still reach them. */
  void cutOff(String... names) {
    List<Integer> inside =
        Stream.of(names)
            .flatMap(
                name ->
                    Borderland.REGIONS.contains(name)
                        ? machinesOf(name).stream()
                        : Stream.of(SimProcess.machineOf(name)))
            .toList();
    for (int other = 0; other < MACHINES; other++) {
      for (int node : inside.contains(other) ? List.<Integer>of() : inside) {
        world.network().cut(node, other);
        world.network().cut(other, node);
      }
    }
  }

  /** Gives the order, and waits until the stand-ins serve. */
  AuditEntry takeOver(String region, Node partner) {
    AuditEntry entry =
        order(partner, await(partner.guard().orElseThrow().planner().plan(region, 0, false)));
    await(
        "the stand-ins",
        15_000,
        () ->
            nodesOf(region).size() == 3
                && nodesOf(region).stream().allMatch(node -> node.awaited().isEmpty()));
    return entry;
  }

  AuditEntry order(Node node, Administration.Change change) {
    return await(give(node, change));
  }

  AuditEntry order(String region, Administration.Change change) {
    return order(any(region), change);
  }

  CompletableFuture<AuditEntry> give(String region, Administration.Change change) {
    return give(nodesOf(region).getFirst(), change);
  }

  private CompletableFuture<AuditEntry> give(Node node, Administration.Change change) {
    return node.administration()
        .commit(new Order("order " + orders++, "a test", "change", "to see"), change);
  }

  /** What the region shows for the window of that time, at a zone of the rule "radio". */
  Optional<Verdict> verdict(String region, String zone, long timeMs) {
    return verdicts(region, zone, timeMs).stream()
        .filter(verdict -> slice(region).rules().get(verdict.rule()).name().equals("radio"))
        .findFirst();
  }

  /** The same for every rule, at the places or the agent of that name. */
  List<Verdict> verdicts(String region, String place, long timeMs) {
    return scan(any(region), new Selection(Selection.EVERY_RULE, place, timeMs, timeMs + 1));
  }

  List<Verdict> scan(Node node, Selection selection) {
    VerdictScan scan = node.missionTier().queries().verdicts(selection);
    List<Verdict> all = new ArrayList<>();
    for (boolean last = false; !last; ) {
      VerdictScan.Page page = await(scan.next());
      assertThat(page.unavailable()).isEmpty();
      all.addAll(page.verdicts());
      last = page.last();
    }
    return all;
  }

  /** The site of that name, by the start of each window. */
  NavigableMap<Long, Verdict> site(Node node, String name) {
    return place(node, 0, name);
  }

  NavigableMap<Long, Verdict> place(Node node, int rule, String name) {
    NavigableMap<Long, Verdict> windows = new TreeMap<>();
    for (Verdict run : scan(node, new Selection(rule, name, 0, Mission.NO_END))) {
      LongStream.iterate(run.fromMs(), ms -> ms < run.toMs(), ms -> ms + WINDOW_MS)
          .forEach(ms -> windows.put(ms, run));
    }
    return windows;
  }

  /** Runs until so long after the next window has begun, and returns its start. */
  long intoNextWindow(long afterMs) {
    long startMs = world.wallMs() / 10_000 * 10_000 + 10_000;
    world.runFor(startMs + afterMs - world.wallMs());
    return startMs;
  }

  void await(String what, long patienceMs, BooleanSupplier condition) {
    for (long endMs = world.wallMs() + patienceMs; !condition.getAsBoolean(); world.runFor(50)) {
      assertThat(world.wallMs()).as("the wait for " + what).isLessThan(endMs);
    }
  }

  /** Stops at the very step after which it holds. */
  void await(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, 40_000)).as("met in time").isTrue();
  }

  <T> T await(CompletableFuture<T> future) {
    await(future::isDone);
    return future.join();
  }

  static AgentSpec keyed(AgentSpec row) {
    return row.withKey(keyOf(row.name()).publicBase64());
  }

  static SigningKey keyOf(String agent) {
    return new SigningKey(
        Arrays.copyOf(agent.getBytes(StandardCharsets.UTF_8), SigningKey.SEED_BYTES));
  }

  /** It records five positions a second. */
  final class Robot implements GroupListener {
    final Machine machine = world.addMachine();
    final RangeSet acknowledged = new RangeSet();
    final List<Event> recorded = new ArrayList<>();
    final int index;
    private Fix fix;
    private boolean parked;
    private final Loop loop = machine.host().newLoop("agent");
    private final Agent agent;

    Robot(AgentSpec spec, Configuration home) {
      Rulebook rules = new Rulebook(home.mission());
      index = rules.roster().agentNamed(spec.name());
      fix = Objects.requireNonNull(spec.start());
      Member member =
          new Member(index, keyOf(spec.name()), SimProcess.dialer(machine.host().dialer()));
      AgentGroup group =
          new AgentGroup(
              machine.host(),
              loop,
              "spool",
              new AgentGroup.Setup(
                  rules,
                  home.placement(),
                  AgentSettings.DEFAULT,
                  loop::wallMs,
                  Mission.NO_END,
                  home.regionMap().partnerOf(home.region()).orElse(null)),
              List.of(member),
              this);
      agent = group.agents().getFirst();
      loop.execute(
          () -> {
            group.start(0);
            move();
          });
    }

    void collect(String kind, String site) {
      loop.execute(
          () -> record(Event.collect(loop.wallMs(), fix.latE7(), fix.lonE7(), kind, site)));
    }

    /** Says that it stays and does nothing for an hour, until it next emits. */
    void park() {
      loop.execute(
          () -> {
            parked = true;
            record(Event.off(loop.wallMs(), fix.latE7(), fix.lonE7(), loop.wallMs() + 3_600_000));
          });
    }

    /** It is there at once, whatever its limits. */
    void jumpTo(double eastM) {
      loop.execute(() -> fix = new Fix(0, Field.lat(0), Field.lon(eastM)));
    }

    void collectLate(String kind, long agoMs) {
      loop.execute(
          () -> {
            Event at = Event.position(loop.wallMs(), fix.latE7(), fix.lonE7());
            Event held = Event.collect(at.timeMs() - agoMs, fix.latE7(), fix.lonE7(), kind, "");
            record(Objects.requireNonNull(LateRecord.holding(held, at)));
          });
    }

    void emit(long amount) {
      parked = false;
      loop.execute(() -> record(Event.emit(loop.wallMs(), fix.latE7(), fix.lonE7(), amount)));
    }

    /** Its collects of the next second may go unrecorded. */
    void goBlind() {
      loop.execute(
          () -> {
            long nowMs = loop.wallMs();
            record(Event.blind(nowMs, fix.latE7(), fix.lonE7(), nowMs + 1000, Concerns.COLLECT));
          });
    }

    /** Says that its log holds all that it has done so far. */
    void recover() {
      loop.execute(
          () ->
              record(
                  new RecoveredSpan(World.START_MS, loop.wallMs(), Concerns.ALL)
                      .at(Event.position(loop.wallMs(), fix.latE7(), fix.lonE7()))));
    }

    private void record(Event event) {
      recorded.add(Objects.requireNonNull(agent.record(event)));
    }

    RangeSet storedAt(Node node) {
      RangeSet stored = new RangeSet();
      while (await(node.squads().evidence(index, stored.max() + 1))
              instanceof EvidencePage.Events page
          && !page.events().isEmpty()) {
        page.events().forEach(event -> stored.add(event.seq(), event.seq()));
      }
      return stored;
    }

    @Override
    public void acknowledged(int ofAgent, long firstSeq, long lastSeq) {
      acknowledged.add(firstSeq, lastSeq);
    }

    @Override
    public void trouble(Trouble trouble) {
      troubles.add(trouble);
    }

    private void move() {
      if (!parked) {
        record(Event.position(loop.wallMs(), fix.latE7(), fix.lonE7()));
      }
      loop.schedule(200_000, this::move);
    }
  }
}
