package jigsaw.judge.engine;

import static jigsaw.core.sample.Field.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import jigsaw.check.Checker;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Findings;
import jigsaw.judge.Judge;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Trace;
import jigsaw.judge.sample.RandomLog;
import jigsaw.judge.sample.RandomMission;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Events that look like actions and are not typed so, which only a third party's client sends. */
class LookalikeTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          OTHER    | 0 | Emit     |      |                         | 1 unknown_action
          OTHER    | 0 | radio_tx |      | {"amount":5}            | 1 unknown_action
          OTHER    | 0 | emitt    |      | {"\\u0061mount":5}      | 1 unknown_action
          OTHER    | 0 | tx       |      | {amount:5               | 1 unknown_action
          OTHER    | 5 | burst    |      |                         | 1 unknown_action
          POSITION | 5 |          |      |                         | 1 unknown_action
          OTHER    | 0 | COLLECT  |      |                         | 0 unknown_action
          OTHER    | 0 |          |      | {"kind":"a"}            | 0 unknown_action
          OTHER    | 0 | snap     |      | {"kind":"a"}            | 0 unknown_action
          OTHER    | 0 | snap     | near |                         | 0 unknown_action
          POSITION | 0 | a        |      |                         | 0 unknown_action
          POSITION | 0 |          |      | {"kind":"a"}            | 0 unknown_action
          POSITION | 0 |          |      | {"site":"near"}         | 0 unknown_action
          POSITION | 0 |          |      | {"amount":5}            | 1 unknown_action
          POSITION | 0 |          |      | {"kind":"rtk","alt":5}  |
          OTHER    | 0 | parked   |      | {"site":"near"}         |
          OTHER    | 0 | Blind    |      | {"until":"soon"}        | 0 blind, 1 blind, 2 blind
          OTHER    | 0 | status   |      |                         |
          OTHER    | 0 | battery  |      | {"amount":5}            |
          OTHER    | 0 | radio    |      | {"link":{"amount":5}}   |
          OTHER    | 0 | fault    |      | {"kind":"motor"}        |
          COLLECT  | 5 | a        | near |                         | 1 unknown_action
          COLLECT  | 0 | a        | near | {"amount":5}            | 1 unknown_action
          COLLECT  | 0 | a        |      | {"amount":5}            | 1 unknown_action
          COLLECT  | 0 | a        | near | {"lens":{"amount":5}}   |
          EMIT     | 5 | a        |      |                         | 0 unknown_action
          EMIT     | 5 |          | near |                         | 0 unknown_action
          EMIT     | 5 |          |      | {"kind":"a"}            | 0 unknown_action
          EMIT     | 5 |          |      | {"kind":"lora"}         |
          EMIT     | 5 |          |      | {"site":"near"}         |
          OTHER    | 0 | Off      |      |                         |
          """)
  void raisesDoubtForTheRulesThatItCouldChange(
      EventType type, long value, String label, String site, String extra, String expected) {
    List<Verdict> records = new ArrayList<>();
    Checker checker = new Checker(Field.mission(Field.agent("a", 0)), records::add);
    Event here = Event.position(START_MS, Field.lat(0), Field.lon(0));
    checker.accept(0, here);
    checker.accept(0, like(here, type, value, text(label), text(site), text(extra)));
    checker.accept(0, here.stamped(0, START_MS + 100));
    checker.finish();

    assertThat(
            records.stream()
                .flatMap(
                    record ->
                        record.missing().stream().map(gap -> record.rule() + " " + gap.cause()))
                .map(doubt -> doubt.toLowerCase(Locale.ROOT))
                .distinct()
                .sorted())
        .isEqualTo(expected == null ? List.of() : List.of(expected.split(", ")));
  }

  @Test
  void theEngineAgreesWithTheOracle() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 25); seed++) {
      Random random = new Random(seed);
      Mission mission = RandomMission.of(random);
      Trace typed = RandomLog.trace(mission, random, true);
      Trace trace = new Trace(mission);
      for (int agent = 0; agent < mission.agents().size(); agent++) {
        for (Event event : typed.log(agent).events()) {
          trace.add(agent, random.nextInt(6) == 0 ? mistyped(event) : event);
        }
      }
      Oracle oracle = new Oracle(trace);
      ReplicaArrivals deliveries =
          new ReplicaArrivals(oracle, random, ReplicaArrivals.Losses.values()[random.nextInt(3)]);
      Findings findings =
          Judge.judgeVerdicts(oracle, EngineRun.play(mission, deliveries, random)).findings();
      assertThat(findings.passed()).as("seed %d: %s", seed, findings).isTrue();
    }
  }

  private static Event mistyped(Event event) {
    return switch (event.type()) {
      case COLLECT -> other(event, "saw", "{\"kind\":\"" + event.label() + "\"}");
      case EMIT -> other(event, "Emit", "{\"amount\":" + event.value() + "}");
      case BLIND -> other(event, "Blind", "{\"until\":" + event.value() + "}");
      case OFF -> event;
      default -> other(event, "status", "");
    };
  }

  private static Event other(Event event, String type, String fields) {
    return like(event, EventType.OTHER, 0, type, "", fields);
  }

  private static Event like(
      Event at, EventType type, long value, String label, String site, String extra) {
    return new Event(0, at.timeMs(), type, at.latE7(), at.lonE7(), value, label, site, extra);
  }

  private static String text(String cell) {
    return Objects.requireNonNullElse(cell, "");
  }
}
