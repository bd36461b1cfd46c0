package jigsaw.judge.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.OnlyAction;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Trace;
import jigsaw.judge.sample.RandomLog;
import jigsaw.judge.sample.RandomMission;
import jigsaw.judge.sample.RandomTerms;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Random logs in which some actions have given way to a blind that hides only them. */
class OnlyActionTest {
  enum Rules {
    PLAIN,
    NARROWED,
    OTHER_FORMS,
    STOOD_DOWN,
    SEPARATION,
    SEQUENCES;

    Mission draw(Random random) {
      Mission plain = RandomMission.of(random).withTolerance(RandomMission.tolerance(random));
      return switch (this) {
        case PLAIN -> plain;
        case NARROWED -> RandomTerms.of(plain, random);
        case OTHER_FORMS -> RandomTerms.inOtherForms(plain, random);
        case STOOD_DOWN -> RandomMission.stoodDown(RandomMission.ranged(plain, random), random);
        case SEPARATION -> RandomTerms.withSeparation(plain, random);
        case SEQUENCES -> RandomTerms.withSequences(plain, random);
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void theOracleAgreesAndNoHiddenActionBreaksAClear(Rules rules) {
    Set<String> seen =
        EnginePropertyTest.forEachSeed(
            EnginePropertyTest.SEEDS / 8, random -> play(rules.draw(random), random));
    assertThat(seen).contains("CLEAR COMPLETE", "UNKNOWN LOST");
  }

  private static Stream<String> play(Mission mission, Random random) {
    Trace truth = RandomLog.trace(mission, random, true);
    Trace told = new Trace(mission);
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      for (Event event : hideSome(truth.log(agent).events(), random)) {
        told.add(agent, event);
      }
    }
    Oracle oracle = new Oracle(told);
    ReplicaArrivals arrivals = new ReplicaArrivals(oracle, random, ReplicaArrivals.Losses.NONE);
    Run run = EngineRun.play(mission, arrivals, random);
    Oracle real = new Oracle(truth);
    Map<List<Integer>, Verdict> latest = new HashMap<>();
    for (Verdict record : run.finalVerdicts()) {
      for (long ms = record.fromMs(); ms < record.toMs(); ms += mission.windowMs()) {
        int window = (int) (mission.windowOf(ms) - mission.firstWindow());
        latest.put(List.of(record.rule(), record.place(), window), record);
      }
    }
    latest.forEach(
        (key, record) -> {
          if (record.answer() == Answer.CLEAR && !record.contradicted()) {
            assertThat(real.broken(record.rule(), record.place()).get(key.getLast()))
                .as("a hidden action breaks %s", record)
                .isFalse();
          }
        });
    return EnginePropertyTest.judge(oracle, run);
  }

  /** As at a gateway, each blind begins at the fix before its action and ends at the one after. */
  private static List<Event> hideSome(List<Event> truth, Random random) {
    List<Event> told = new ArrayList<>();
    for (int i = 0; i < truth.size(); i++) {
      Event event = truth.get(i);
      Event before = i == 0 ? event : truth.get(i - 1);
      boolean hides =
          i > 0
              && event.mayBeAction()
              && event.hasFix()
              && event.site().isEmpty()
              && before.hasFix()
              && before.type() != EventType.OFF
              && before.type() != EventType.BLIND
              && random.nextInt(4) == 0;
      if (hides) {
        Concerns concerns = random.nextInt(4) == 0 ? Concerns.ALL : concernOf(event);
        long untilMs = event.timeMs() + 1 + 500L * random.nextInt(3);
        Event blind =
            Event.blind(before.timeMs(), before.latE7(), before.lonE7(), untilMs, concerns);
        told.add(OnlyAction.hiding(withoutFix(event), blind));
        told.add(Event.position(event.timeMs(), event.latE7(), event.lonE7()).at(event.height()));
      } else {
        told.add(event);
      }
    }
    return told;
  }

  private static Concerns concernOf(Event action) {
    return Concerns.of(
        Concerns.of(action).words().stream().filter(word -> !word.equals("position")).toList());
  }

  private static Event withoutFix(Event action) {
    return new Event(
        0,
        action.timeMs(),
        action.type(),
        0,
        0,
        action.value(),
        action.label(),
        "",
        action.extra());
  }
}
