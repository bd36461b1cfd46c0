package jigsaw.simulation;

import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.evidence.store.StoreSettings;
import jigsaw.host.sim.World;
import jigsaw.judge.oracle.Trace;
import jigsaw.judge.sample.HandIns;
import jigsaw.judge.sample.RandomLog;
import jigsaw.judge.sample.RandomMission;
import jigsaw.judge.sample.RandomTerms;
import jigsaw.wire.GroupSettings;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.SigningKey;

/**
 * What a seed decides before its run begins.
 *
 * @param actions what each robot does, whether or not its agent is running
 */
record Setup(
    Rulebook rulebook,
    Trace actions,
    Placement placement,
    ControlSettings control,
    StoreSettings store,
    Severity severity) {
  /** How much goes wrong in the cluster. Agents and their radios fail in every run. */
  enum Severity {
    NONE,
    ONE_MACHINE,
    ANYTHING
  }

  private static final List<SigningKey> KEYS =
      IntStream.range(0, 16).mapToObj(Setup::newKey).toList();

  /** Lower seeds judge the log exactly as recorded. */
  static final long TOLERANT_FROM_SEED = 1_000_000_000;

  /** Lower seeds give no agent a range. */
  static final long RANGED_FROM_SEED = 3_000_000_000L;

  /** In lower seeds no robot hands in what it missed while it was blind. */
  static final long HANDING_IN_FROM_SEED = 4_000_000_000L;

  /** From this seed on, rules also have tags, permits, hours and heights. */
  static final long NARROWED_FROM_SEED = 20_000_000_000L;

  /** From this seed on, they also use any, of, where, sum and for. */
  static final long OTHER_FORMS_FROM_SEED = 21_000_000_000L;

  /** From this seed on, even a short log is refilled by stored blocks. */
  static final long SHIPPING_FROM_SEED = 22_000_000_000L;

  /** From this seed on, the rules about zones and cells are separation rules. */
  static final long SEPARATION_FROM_SEED = 23_000_000_000L;

  /** From this seed on, they are sequence rules. */
  static final long SEQUENCE_FROM_SEED = 24_000_000_000L;

  /** From this seed on, they have a least number. */
  static final long SHORTFALL_FROM_SEED = 25_000_000_000L;

  /** In these seeds, a mission that changes also has agents stood down, carried and resumed. */
  static final long STANDING_DOWN_FROM_SEED = 7_000_000_000L;

  static final long STANDING_DOWN_TO_SEED = 8_000_000_000L;

  static final SigningKey REPLACEMENT_KEY = KEYS.get(KEYS.size() - 2);
  static final SigningKey NEW_LOG_KEY = KEYS.getLast();

  static Setup draw(Random random) {
    Mission bare = RandomMission.of(random, random.nextInt(16) == 0 ? 20_000 : 6000);
    Mission mission =
        bare.withAgents(
            IntStream.range(0, bare.agents().size())
                .mapToObj(agent -> bare.agents().get(agent).withKey(key(agent).publicBase64()))
                .toList());
    Trace actions = RandomLog.trace(mission, random, random.nextInt(6) > 0, random.nextInt(1, 6));
    int heartbeatMs = oneOf(random, 50, 100);
    int entriesPerSnapshot = oneOf(random, 5, 20, 5000);
    int severity = random.nextInt(16);
    Placement placement = placement(mission, random);
    int replaceAfterMs = oneOf(random, 1000, 2000, 60_000);
    StoreSettings store =
        new StoreSettings(oneOf(random, 512, 2048, 32_768), oneOf(random, 300_000, 10_000_000));
    GroupSettings group =
        new GroupSettings(heartbeatMs, entriesPerSnapshot, oneOf(random, 400, 1000, 10_000));
    return new Setup(
        new Rulebook(mission),
        actions,
        placement,
        new ControlSettings(replaceAfterMs, group),
        store,
        severity == 0 ? Severity.NONE : severity < 4 ? Severity.ONE_MACHINE : Severity.ANYTHING);
  }

  /** The same with a tolerance and ranges, for the seeds that have them. */
  Setup forSeed(long seed) {
    if (seed < TOLERANT_FROM_SEED) {
      return this;
    }
    Mission mission =
        mission().withTolerance(RandomMission.tolerance(new Random(seed * 0x9E3779B97F4A7C15L)));
    if (seed < RANGED_FROM_SEED) {
      return with(mission, actions, placement);
    }
    Random random = new Random(~seed * 0x9E3779B97F4A7C15L);
    Mission ranged = RandomMission.ranged(mission, random);
    ranged = seed < NARROWED_FROM_SEED ? ranged : RandomTerms.of(ranged, random);
    ranged = seed < OTHER_FORMS_FROM_SEED ? ranged : RandomTerms.inOtherForms(ranged, random);
    if (seed >= SEPARATION_FROM_SEED) {
      ranged =
          seed < SEQUENCE_FROM_SEED
              ? RandomTerms.withSeparation(ranged, random)
              : seed < SHORTFALL_FROM_SEED
                  ? RandomTerms.withSequences(ranged, random)
                  : RandomTerms.withLeastNumbers(ranged, random);
    }
    Trace deeds = RandomLog.trace(ranged, random, random.nextInt(6) > 0, random.nextInt(1, 6));
    return with(ranged, deeds, placement).handingIn(seed).shipping(seed);
  }

  Setup shipping(long seed) {
    StoreSettings eager =
        new StoreSettings(store.generationBytes(), store.scrubIntervalMicros(), 4);
    return seed < SHIPPING_FROM_SEED
        ? this
        : new Setup(rulebook, actions, placement, control, eager, severity);
  }

  Setup handingIn(long seed) {
    return seed < HANDING_IN_FROM_SEED
        ? this
        : with(
            mission(),
            HandIns.of(actions, new Random(seed * 0x9E3779B97F4A7C15L), false),
            placement);
  }

  Setup with(Mission mission, Trace otherActions, Placement otherPlacement) {
    return new Setup(new Rulebook(mission), otherActions, otherPlacement, control, store, severity);
  }

  static SigningKey key(int agent) {
    return KEYS.get(agent);
  }

  /** The private half of the agent's roster key. */
  SigningKey keyOf(int agent) {
    String listed = mission().agents().get(agent).key();
    return KEYS.stream().filter(key -> key.publicBase64().equals(listed)).findFirst().orElseThrow();
  }

  Mission mission() {
    return rulebook.mission();
  }

  int agentCount() {
    return mission().agents().size();
  }

  int nodeCount() {
    return placement.nodes().size();
  }

  @Override
  public String toString() {
    return "%s, %d agents, %d ms in windows of %d, %s, %s, squads %s, shards %s, control %s"
        .formatted(
            severity,
            agentCount(),
            mission().endsMs() - World.START_MS,
            mission().windowMs(),
            control,
            store,
            placement.squadReplicas(),
            placement.shardMembers(),
            placement.controlMembers());
  }

  /** The planner's placement, but with shards and their places drawn at random. */
  private static Placement placement(Mission mission, Random random) {
    List<Placement.Node> nodes =
        IntStream.range(0, oneOf(random, 3, 3, 3, 4, 4, 5))
            .mapToObj(node -> new Placement.Node("n" + node, "site", "host", 1, 2, 3))
            .toList();
    Placement planned = PlacementPlanner.plan(mission, nodes, oneOf(random, 1, 1, 2));
    List<List<Integer>> shards =
        Stream.generate(() -> random.ints(0, nodes.size()).distinct().limit(3).boxed().toList())
            .limit(oneOf(random, 1, 1, 1, 1, 2, 2, 3))
            .toList();
    return new Placement(
        planned.version(),
        nodes,
        planned.stripes(),
        planned.squadReplicas(),
        shards,
        planned.controlMembers(),
        planned.shardOfPlace().stream()
            .map(places -> random.ints(places.size(), 0, shards.size()).boxed().toList())
            .toList());
  }

  static int oneOf(RandomGenerator random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static SigningKey newKey(int agent) {
    byte[] seed = new byte[SigningKey.SEED_BYTES];
    new Random(agent).nextBytes(seed);
    return new SigningKey(seed);
  }
}
