package jigsaw.simulation;

import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.RetentionSetting;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.log.Event;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.World;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Trace;
import jigsaw.node.roles.Node;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The schedule of retention seed 700200912: a zone with a long lookback is added while a round of
 * expiry is under way. Nothing that it has counted may expire.
 */
@Tag("slow")
class ExpiryRaceTest {
  private static final long KEEP_MS = 1000;
  private static final long ENDS_MS = World.START_MS + 45_000;
  private static final RuleSpec FAR = budget("far", 5000, 1000);

  @Test
  void aZoneThatIsAddedDuringARoundKeepsWhatItsViolationNames() {
    assertThat(IntStream.range(0, 20).mapToObj(step -> addZone(37_000 + 50 * step)).toList())
        .as("whether each order met a round")
        .contains(true);
  }

  /** Returns whether the squad's first replica was reading for a round when it heard the order. */
  private static boolean addZone(int afterMs) {
    World world = new World(1);
    Stage stage = Stage.of(world, setup());
    SimNodes cluster = new SimNodes(stage);
    Faults faults = new Faults(stage, cluster, new Supervisor(stage));
    OrderSender orders = new OrderSender(stage, cluster, () -> {});
    FeedReader reader = new FeedReader(stage, cluster, new Shown(stage), false);
    ExpiryWatch expiry = new ExpiryWatch(stage, cluster, faults, KEEP_MS);
    SimPlayer _ = new SimPlayer(stage, stage.setup(), 0, emissions(), ENDS_MS);
    orders.give(
        "retention",
        (current, _) ->
            new Outcome(RetentionSetting.with(current, OptionalLong.of(KEEP_MS)), List.of()),
        _ -> {});
    world.runFor(35_000);
    // Slow reads make a round last.
    IntStream.range(0, cluster.size())
        .forEach(node -> cluster.machine(node).disk().readTime(20_000));
    world.runFor(afterMs - 35_000);
    orders.give(
        "apply",
        MissionChanges.apply(mission(FAR, budget("near", -10, 60_000)), World.START_MS + 41_000),
        _ -> {});
    int first = cluster.placement().squadReplicas().getFirst().getFirst();
    Node node = Objects.requireNonNull(cluster.node(first));
    assertThat(world.runUntil(() -> node.control().current().mission().rules().size() == 2, 3000))
        .isTrue();
    boolean met = cluster.machine(first).disk().isReading();
    world.runFor(ENDS_MS + 3000 - world.wallMs());

    List<Verdict> shown = reader.seen().stream().map(Run.Seen::verdict).toList();
    assertThat(expiry.expiredOf(0).isEmpty()).isFalse();
    assertThat(shown)
        .filteredOn(one -> one.rule() == 1 && one.answer() == Answer.VIOLATION)
        .flatExtracting(Verdict::missing)
        .filteredOn(gap -> gap.cause() == Missing.Cause.EXPIRED)
        .as("all that expired had gone before the zone of %d ms counted it", afterMs)
        .extracting(Missing::last)
        .containsOnly(expiry.expiredOf(0).max());
    expiry.judge(cluster.configuration().mission(), shown);
    stage.invariantChecker().throwIfBroken();
    return met;
  }

  private static List<Event> emissions() {
    List<Event> events = new ArrayList<>();
    for (long ms = World.START_MS; ms < ENDS_MS; ms += 250) {
      events.add(Event.emit(ms, lat(0), lon(0), 5));
    }
    return events;
  }

  private static RuleSpec budget(String name, double westM, long withinMs) {
    List<PlaceSpec> zones = List.of(new PlaceSpec("zone", Field.square(westM, -10, 20), 100));
    return new RuleSpec(name, "budget", RuleSpec.Scope.REACH, zones, withinMs, List.of());
  }

  private static Mission mission(RuleSpec... rules) {
    return new Mission(
        "race",
        1,
        World.START_MS,
        ENDS_MS,
        1000,
        5,
        List.of(Field.agent("a", 0).withKey(Setup.key(0).publicBase64())),
        List.of(),
        List.of(rules));
  }

  private static Setup setup() {
    Mission mission = mission(FAR);
    Setup four = FoundBugsTest.fourNodes();
    return four.with(
        mission,
        new Trace(mission),
        PlacementPlanner.plan(mission, four.placement().nodes().subList(0, 3), 1));
  }
}
