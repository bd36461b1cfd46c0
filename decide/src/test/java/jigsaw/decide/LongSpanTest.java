package jigsaw.decide;

import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a step costs follows its input, and not the number of windows that the input bears on. The
 * cost is counted in bytes allocated, which no busy machine changes.
 */
class LongSpanTest {
  private static final int DAY = 86_400;
  private static final long STEP_BYTES = 4 << 20;

  @ParameterizedTest
  @ValueSource(ints = {3, 30})
  void aStayOfDaysIsJudgedAsOneRun(int days) {
    ScriptedShard shard = shardWith("occupancy", 0, 0);
    shard.record(0, Event.position(at(0), lat(0), lon(0)));
    shard.decide(daysInSeconds(days));
    shard.record(0, Event.position(at(daysInSeconds(days)), lat(0), lon(0)));

    assertThat(allocatedBy(() -> shard.decide(daysInSeconds(days)))).isLessThan(STEP_BYTES);
    assertBroken(shard, 0, daysInSeconds(days), new EventRange(0, 1, 2));
  }

  @ParameterizedTest
  @CsvSource({"for, 30, 0", "seconds, 29, -1"})
  void soIsOneUnderARuleThatLooksBack(String form, int firstBroken, int lastBroken) {
    int seconds = daysInSeconds(3);
    ScriptedShard shard = form.equals("for") ? loitering(0, 30) : timeSpent(30, 30);
    shard.record(0, Event.position(at(0), lat(0), lon(0)));
    shard.decide(seconds);
    shard.record(0, Event.position(at(seconds), lat(0), lon(0)));

    assertThat(allocatedBy(() -> shard.decide(seconds))).isLessThan(STEP_BYTES);
    assertBroken(shard, firstBroken, seconds + lastBroken, new EventRange(0, 1, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 700, 1_000_000})
  void aBacklogOfShortStaysIsWeighedOnceAndNotForEachWindow(int budget) {
    ScriptedShard shard = timeSpent(budget, 3600);
    shard.decide(1200);
    for (int fix = 0; fix < 4800; fix++) {
      shard.record(0, Event.position(at(0) + 250L * fix, lat(0), lon(9.5 + fix % 2)));
    }
    shard.seal(1200, 0);

    assertThat(allocatedBy(() -> shard.decide(1203))).isLessThan(16 * STEP_BYTES);
    assertThat(shard.verdict(0, 1100).answer() == Answer.VIOLATION).isEqualTo(budget == 300);
  }

  @ParameterizedTest
  @ValueSource(strings = {"for", "seconds"})
  void aRunOfLookbacksHasTheAnswerAndTheEventsOfEachOfItsWindows(String form) {
    Random random = new Random(1);
    int[] inRuns = new int[2];
    for (int round = 1; round <= 100; round++) {
      ScriptedShard shard =
          form.equals("for")
              ? loitering(round % 2, 1 + round % 20)
              : timeSpent(1 + random.nextInt(2 * round), round);
      PlaceState state =
          new Rulebook(shard.mission()).rules().getFirst().summary().newPlaceState(0);
      shard.reportAs(
          report -> {
            report.facts().forEach(fact -> state.merge(fact, (_, _) -> {}));
            return report;
          });
      for (long ms = at(0); ms < at(300); ms += 250 * random.nextInt(60) + random.nextInt(2)) {
        int eastM = random.nextInt(3) == 0 ? 11 : 9;
        shard.record(random.nextInt(2), Event.position(ms, lat(0), lon(eastM)));
      }
      shard.decide(400);

      long end = shard.mission().windowOf(at(400));
      List<PlaceState.Run> runs = new ArrayList<>();
      for (long from = shard.mission().firstWindow(); from < end; from = runs.getLast().to()) {
        runs.add(state.judgeFrom(from, end));
      }
      long window = shard.mission().firstWindow();
      for (PlaceState.Run run : runs) {
        inRuns[run.finding() == null ? 0 : 1] += (int) (run.to() - window - 1);
        for (; window < run.to(); window++) {
          PlaceState.Finding own = state.judge(window);
          assertThat(own == null).isEqualTo(run.finding() == null);
          if (own instanceof PlaceState.Proved(List<EventRange> needed)
              && run.finding() instanceof PlaceState.Proved(List<EventRange> named)) {
            List<EventRange> both = new ArrayList<>(named);
            both.addAll(needed);
            assertThat(EventRange.joined(both)).isEqualTo(named);
          }
        }
      }
    }
    assertThat(Math.min(inRuns[0], inRuns[1])).isGreaterThan(5000);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 30})
  void aSiteThatOldCollectsBreakForDaysIsJudgedAsOneRun(int days) {
    ScriptedShard shard = shardWith("collection", 0, daysInSeconds(days), "a", "b");
    shard.decide(daysInSeconds(days) + 100);
    shard.record(0, Event.collect(at(5), lat(0), lon(0), "a", "here"));
    shard.record(0, Event.collect(at(7), lat(0), lon(0), "b", "here"));

    assertThat(allocatedBy(() -> shard.decide(daysInSeconds(days) + 100))).isLessThan(STEP_BYTES);
    assertBroken(shard, 7, daysInSeconds(days) + 5, new EventRange(0, 1, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 30})
  void anOldEmissionThatBreaksABudgetForDaysRaisesAFewRequests(int days) {
    ScriptedShard shard = shardWith("budget", 100, daysInSeconds(days));
    shard.decide(daysInSeconds(days) + 100);
    shard.record(0, Event.emit(at(5), lat(0), lon(0), 100));

    assertThat(allocatedBy(() -> shard.decideOnce(daysInSeconds(days) + 100)))
        .isLessThan(STEP_BYTES);
    assertThat(shard.decider().eventRequests()).hasSizeBetween(1, 5);
    shard.restart();
    shard.decide(daysInSeconds(days) + 100);
    assertBroken(shard, 5, daysInSeconds(days) + 4, new EventRange(0, 1, 1));
  }

  @Test
  void aRunOfWindowsIsNotProvedByWhatProvesOnlyItsLast() {
    ScriptedShard shard = shardWith("budget", 100, DAY);
    shard.record(0, Event.emit(at(5), lat(0), lon(0), 100));
    shard.decideOnce(1000);
    EventRequest run = shard.decider().eventRequests().getFirst();
    long lastEndsMs = shard.mission().endOf(run.window());
    assertThat(run.toMs()).isLessThan(lastEndsMs - 1000);

    List<EventRange> later = List.of(new EventRange(1, 1, 1));
    shard.decider().accept(new EventResponse(0, 0, run.window(), 0, 100, later, false, lastEndsMs));
    shard.decideOnce(1000);

    assertThat(shard.feed()).noneMatch(record -> record.answer() == Answer.VIOLATION);
  }

  @Test
  void aLeaderAsksAboutFewWindowsAtOnceAndInTimeAboutAll() {
    ScriptedShard shard = shardWith("budget", 100, 1);
    for (int second = 0; second < 1000; second++) {
      shard.record(0, Event.emit(at(second), lat(0), lon(0), 100));
    }
    shard.decideOnce(999);
    Decider decider = shard.decider();
    assertThat(decider.eventRequests()).hasSize(1000);

    assertThat(decider.eventRequestsInTurn(0))
        .hasSizeLessThan(100)
        .contains(decider.eventRequests().getFirst(), decider.eventRequests().getLast());
    assertThat(
            LongStream.range(0, 200)
                .boxed()
                .flatMap(turn -> decider.eventRequestsInTurn(turn).stream())
                .distinct())
        .hasSize(1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 20_000})
  void aBreachThatSettlesBitByBitDoesNotRepeatAllItsEventsEachTime(int seconds) {
    ScriptedShard shard = shardWith("collection", 0, 1, "a", "b");
    for (int second = 0; second < seconds; second++) {
      shard.record(0, Event.collect(at(second), lat(0), lon(0), "a", "here"));
      shard.record(0, Event.position(at(second), lat(0), lon(0)));
      shard.record(0, Event.collect(at(second), lat(0), lon(0), "b", "here"));
      shard.record(0, Event.position(at(second), lat(0), lon(0)));
    }
    shard.decide(seconds);
    shard.seal(seconds, 0, 1);
    shard.decide(seconds);

    assertThat(shard.verdict(0, seconds - 1).settled()).isTrue();
    assertThat(shard.feed().stream().mapToLong(record -> record.events().size()).sum())
        .isLessThan(8 * 2L * seconds);
  }

  @ParameterizedTest
  @ValueSource(strings = {"occupancy", "collection", "budget"})
  void aRunHasTheFindingOfEachOfItsWindows(String type) {
    Random random = new Random(1);
    int inRuns = 0;
    for (int round = 0; round < 100; round++) {
      ScriptedShard shard =
          switch (type) {
            case "occupancy" -> shardWith(type, round % 2, 0);
            case "collection" -> shardWith(type, 0, 1 + round, "a", "b");
            default -> shardWith(type, 100, 1 + round);
          };
      PlaceState state =
          new Rulebook(shard.mission()).rules().getFirst().summary().newPlaceState(0);
      List<Event> all = new ArrayList<>();
      shard.reportAs(
          report -> {
            report.facts().forEach(fact -> state.merge(fact, (_, _) -> {}));
            return report;
          });
      for (long ms = at(0); ms < at(300); ms += 250 * random.nextInt(60) + random.nextInt(2)) {
        all.add(
            switch (random.nextInt(3)) {
              case 0 -> Event.position(ms, lat(0), lon(20 * random.nextInt(2)));
              case 1 -> Event.emit(ms, lat(0), lon(0), random.nextInt(120));
              default ->
                  Event.collect(ms, lat(0), lon(0), random.nextBoolean() ? "a" : "b", "here");
            });
        shard.record(random.nextInt(2), all.getLast());
      }
      shard.decide(400);
      long end = shard.mission().windowOf(at(400));
      for (long window = shard.mission().firstWindow(); window < end; window++) {
        PlaceState.Finding finding = state.judge(window);
        if (finding instanceof PlaceState.Counted(EventRequest own)) {
          EventRequest run = state.widened(own, end);
          assertThat(run.toMs()).isEqualTo(own.toMs());
          assertThat(run.fromMs())
              .isGreaterThanOrEqualTo(shard.mission().startOf(run.window()) - 1000L * round);
          assertThat(
                  all.stream()
                      .filter(one -> run.fromMs() <= one.timeMs() && one.timeMs() < run.toMs())
                      .filter(one -> one.type() == EventType.EMIT)
                      .mapToLong(Event::value)
                      .sum())
              .isGreaterThanOrEqualTo(100);
          inRuns += (int) (run.window() - window);
          continue;
        }
        for (long next = window + 1; next < Math.min(end, state.alikeTo(window)); next++) {
          assertThat(state.judge(next)).isEqualTo(finding);
          inRuns++;
        }
      }
    }
    assertThat(inRuns).isGreaterThan(10_000);
  }

  /** It is broken from the first second through the last, and in no other. */
  private static void assertBroken(ScriptedShard shard, int first, int last, EventRange events) {
    List<Verdict> broken =
        shard.feed().stream().filter(record -> record.answer() == Answer.VIOLATION).toList();
    assertThat(broken.stream().mapToLong(Verdict::fromMs).min()).hasValue(at(first));
    assertThat(broken.stream().mapToLong(Verdict::toMs).max()).hasValue(at(last + 1));
    for (int second : List.of(first + 1, (first + last) / 2, last)) {
      assertThat(shard.verdict(0, second).events()).containsExactly(events);
    }
  }

  static long allocatedBy(Runnable step) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    step.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private static ScriptedShard loitering(long atMost, int seconds) {
    return shardWith(
        ruleOf("occupancy", atMost, 0)
            .with(Settings.FOR, new SettingValue.Length(1000L * seconds)));
  }

  private static ScriptedShard timeSpent(long under, int seconds) {
    return shardWith(
        ruleOf("budget", under, seconds).with("sum", new SettingValue.Word("seconds")));
  }

  private static ScriptedShard shardWith(String type, long limit, int seconds, String... kinds) {
    return shardWith(ruleOf(type, limit, seconds, kinds));
  }

  private static RuleSpec ruleOf(String type, long limit, int seconds, String... kinds) {
    PlaceSpec place = new PlaceSpec("here", Field.square(-10, -10, 20), limit);
    return new RuleSpec(
        "rule", type, RuleSpec.Scope.REACH, List.of(place), 1000L * seconds, List.of(kinds));
  }

  private static ScriptedShard shardWith(RuleSpec rule) {
    return new ScriptedShard(
        new Mission(
            "m",
            1,
            at(0),
            Mission.NO_END,
            1000,
            5,
            List.of(Field.agent("a", 0), Field.agent("b", 0)),
            List.of(),
            List.of(rule)));
  }

  private static int daysInSeconds(int days) {
    return days * DAY;
  }
}
