package jigsaw.decide;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.report.Demands;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.Urgency;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.summary.AgentMonitor;
import jigsaw.summary.SquadFold;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an agent may hold back, and that its shard allows for it. */
class LeewayTest implements EventSource {
  private static final int SITES = 0;
  private static final int ZONES = 1;
  private static final int CELLS = 2;
  private static final int AGENTS = 20;
  private static final long BUDGET = 100_000;
  private static final long LOOKBACK_MS = 600_000;
  private static final double OUTSIDE_M = -5;
  private static final double IN_ZONE_M = 5;
  private static final double IN_CELL_M = -15;

  private final Rulebook rulebook = new Rulebook(mission());
  private final Robot robot = new Robot(0);

  private final class Robot {
    final int index;
    final AgentMonitor monitor;
    final List<Event> held = new ArrayList<>();
    long lastSeq;

    Robot(int index) {
      this.index = index;
      monitor = new AgentMonitor(rulebook, index);
      monitor.setEasedRules(-1);
    }

    Urgency record(long afterMs, Event event) {
      held.add(event.stamped(++lastSeq, Field.START_MS + afterMs));
      return monitor.observe(held.getLast());
    }

    Urgency move(long afterMs, double eastM) {
      return record(afterMs, Event.position(0, Field.lat(0), Field.lon(eastM)));
    }

    Urgency emit(long afterMs, long amount) {
      return record(afterMs, Event.emit(0, Field.lat(0), Field.lon(IN_ZONE_M), amount));
    }

    Urgency collect(long afterMs, String kind) {
      return record(afterMs, Event.collect(0, Field.lat(0), Field.lon(OUTSIDE_M), kind, "site"));
    }

    EventBatch send() {
      EventBatch batch = new EventBatch(index, List.copyOf(held));
      held.clear();
      monitor.sent();
      return batch;
    }
  }

  private static Mission mission() {
    List<String> kinds = List.of("x", "y", "z");
    List<AgentSpec> agents =
        IntStream.range(0, AGENTS)
            .mapToObj(
                i ->
                    new AgentSpec(
                        "a" + i, "s", "r", null, 20, kinds, 100, AgentSpec.UNLIMITED, -1, ""))
            .toList();
    List<RuleSpec> rules =
        List.of(
            rule(
                "collection",
                new PlaceSpec("site", Field.square(0, -50, 100), 0),
                LOOKBACK_MS,
                kinds),
            rule(
                "budget",
                new PlaceSpec("zone", Field.square(0, -50, 100), BUDGET),
                LOOKBACK_MS,
                List.of()),
            rule(
                "occupancy", new PlaceSpec("cell", Field.square(-110, -50, 100), 1), 0, List.of()));
    return new Mission(
        "test", 1, Field.START_MS, Mission.NO_END, 10_000, 30, agents, List.of(), rules);
  }

  private static RuleSpec rule(String type, PlaceSpec place, long withinMs, List<String> kinds) {
    return new RuleSpec(type, type, RuleSpec.Scope.REACH, List.of(place), withinMs, kinds);
  }

  /** All agents emit steadily, and just before the budget is spent all use up their shares. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aZoneIsHotBeforeWhatIsHeldBackCouldBreakIt(long seed) {
    Random random = new Random(seed);
    Decider decider = new Decider(rulebook, (_, _) -> true);
    ReportOutbox outbox = new ReportOutbox();
    SquadFold fold = new SquadFold(rulebook, 0, this, outbox);
    List<Robot> robots = IntStream.range(0, AGENTS).mapToObj(Robot::new).toList();
    long total = 0;
    long afterMs = 0;
    for (long until = BUDGET - random.nextLong(2000, 4000); total < until; afterMs += 100) {
      for (Robot one : robots) {
        one.emit(afterMs, 15);
        total += 15;
        fold.fold(one.send());
      }
    }
    // After a lull the latest rate foretells nothing.
    afterMs += 2000;
    for (Robot one : robots) {
      while (one.emit(afterMs, 1) == Urgency.ON_HINT) {
        total++;
      }
    }
    decider.accept(1, outbox.take(Integer.MAX_VALUE));
    decider.decide(Field.START_MS + afterMs);

    assertThat(total).isGreaterThanOrEqualTo(BUDGET);
    assertThat(decider.hints().hotPlaces().contains(ZONES, 0)).isTrue();
  }

  @Test
  void aShareIsHalfOfFourRecentSecondsInTheSameZone() {
    for (long second = 0; second < 8; second++) {
      assertThat(robot.emit(1000 * second, 10))
          .isEqualTo(second < 4 ? Urgency.SOON : Urgency.ON_HINT);
      robot.send();
    }
    assertThat(robot.emit(8000, 20)).isEqualTo(Urgency.ON_HINT);
    assertThat(robot.emit(8001, 1)).isEqualTo(Urgency.SOON);
    robot.send();

    robot.move(8100, OUTSIDE_M);
    assertThat(robot.emit(8200, 1)).isEqualTo(Urgency.SOON);
  }

  @Test
  void onlyEnteringACellIsNewsUnlessItIsHotOrNoHintWouldCome() {
    assertThat(robot.move(0, IN_CELL_M)).isEqualTo(Urgency.NOW);
    assertThat(robot.move(1000, IN_CELL_M)).isEqualTo(Urgency.ON_HINT);
    assertThat(robot.move(2000, OUTSIDE_M)).isEqualTo(Urgency.ON_HINT);
    assertThat(robot.move(3000, IN_CELL_M)).isEqualTo(Urgency.NOW);

    robot.monitor.setHotRules(1 << CELLS);
    assertThat(robot.move(4000, IN_CELL_M)).isEqualTo(Urgency.NOW);
    assertThat(robot.move(5000, OUTSIDE_M)).isEqualTo(Urgency.NOW);

    robot.monitor.setHotRules(0);
    robot.monitor.setEasedRules(0);
    robot.move(6000, IN_CELL_M);
    assertThat(robot.move(7000, IN_CELL_M)).isEqualTo(Urgency.SOON);
  }

  @Test
  void aCellDemandsOneEventAfterEachNewcomerAndOneInEachWindow() {
    robot.move(0, IN_CELL_M);
    robot.send();
    robot.move(900, IN_CELL_M);
    assertThat(demand(CELLS, Field.START_MS + 1000)).isFalse();
    assertThat(robot.move(999, IN_CELL_M)).isEqualTo(Urgency.ON_HINT);
    assertThat(robot.move(1000, IN_CELL_M)).isEqualTo(Urgency.NOW);
    robot.send();
    assertThat(robot.move(2050, IN_CELL_M)).isEqualTo(Urgency.ON_HINT);

    assertThat(demand(CELLS, Field.START_MS + 2000)).isTrue();
    robot.send();
    assertThat(robot.move(9999, IN_CELL_M)).isEqualTo(Urgency.ON_HINT);
    assertThat(robot.move(10_020, IN_CELL_M)).isEqualTo(Urgency.NOW);
    assertThat(robot.move(10_070, IN_CELL_M)).isEqualTo(Urgency.ON_HINT);
  }

  @Test
  void aSecondNewcomerDoesNotDelayTheProofOfTheFirst() {
    robot.move(0, IN_CELL_M);
    robot.send();
    demand(CELLS, Field.START_MS + 1000);
    demand(CELLS, Field.START_MS + 1200);
    assertThat(robot.move(1100, IN_CELL_M)).isEqualTo(Urgency.NOW);
    assertThat(robot.move(1300, OUTSIDE_M)).isEqualTo(Urgency.NOW);
  }

  private boolean demand(int rule, long demand) {
    return robot.monitor.setDemands(Map.of(rule, demand));
  }

  /**
   * Agents send only what is urgent, and at their routine pace. The shard must see the breach in
   * the step in which it comes about, and most pieces must not have been urgent.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aZoneThatCreepsUpIsSeenBrokenAtOnceWithFewUrgentPieces(long seed) {
    Random random = new Random(seed);
    Decider decider = new Decider(rulebook, (_, _) -> true);
    ReportOutbox outbox = new ReportOutbox();
    SquadFold fold = new SquadFold(rulebook, 0, this, outbox);
    List<Robot> robots = IntStream.range(0, AGENTS).mapToObj(Robot::new).toList();
    long[] dueMs = new long[AGENTS];
    long total = 0;
    int whileHot = 0;
    int urgent = 0;
    for (long afterMs = 0; total < BUDGET; afterMs += 10) {
      Robot one = robots.get(random.nextInt(AGENTS));
      long amount = random.nextLong(1, 101);
      total += amount;
      Urgency urgency = one.emit(afterMs, amount);
      long waitMs = urgency == Urgency.NOW ? 0 : urgency == Urgency.SOON ? 230 : 900;
      dueMs[one.index] =
          Math.min(afterMs + waitMs, one.held.size() > 1 ? dueMs[one.index] : Long.MAX_VALUE);
      decider.accept(1, outbox.take(Integer.MAX_VALUE));
      decider.decide(Field.START_MS + afterMs);
      long demand = decider.hints().demands().ofAgents().of(HotPlaces.key(ZONES, 0));
      whileHot += demand == Demands.NO_DEMAND ? 0 : 1;
      urgent += urgency == Urgency.NOW ? 1 : 0;
      for (Robot each : robots) {
        boolean all = demand == Demands.EVERY_PIECE;
        boolean calledFor = each.monitor.setHotRules(all ? 1 << ZONES : 0);
        calledFor |= each.monitor.setDemands(all ? Map.of() : Map.of(ZONES, demand));
        if (!each.held.isEmpty() && (calledFor || dueMs[each.index] <= afterMs)) {
          fold.fold(each.send());
        }
      }
    }

    assertThat(robots).allMatch(each -> each.held.isEmpty());
    assertThat(urgent).isLessThan(whileHot * 2 / 3);
  }

  @Test
  void aSightingThatTheSquadHasIsUrgentOnlyBeforeItOrOnceItLapses() {
    for (int kind = 0; kind < 3; kind++) {
      robot.monitor.learn(SITES, 0, kind, Field.START_MS + 1000);
    }

    assertThat(robot.collect(999, "x")).isEqualTo(Urgency.NOW);
    assertThat(robot.collect(2000, "y")).isEqualTo(Urgency.LATER);
    assertThat(robot.collect(LOOKBACK_MS, "z")).isEqualTo(Urgency.NOW);
  }

  @Override
  public @Nullable EventBatch read(int agent, long fromSeq, long throughSeq) {
    return null;
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {}
}
