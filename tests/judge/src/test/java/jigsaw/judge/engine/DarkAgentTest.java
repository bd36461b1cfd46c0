package jigsaw.judge.engine;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import jigsaw.check.Checker;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.ScriptedShard;
import jigsaw.judge.oracle.Trace;
import jigsaw.judge.sample.RandomLog;
import jigsaw.judge.sample.RandomMission;
import org.junit.jupiter.api.Test;

/** An agent is dark for far longer than a shard or a squad keeps anything in memory. */
class DarkAgentTest {
  private static final int DARK = 0;
  private static final int WINDOWS = 200;
  private static final String TOO_CLOSE = "UNKNOWN LOST as too close";

  private record Action(int agent, Event event) {}

  @Test
  void stateStaysFlatAndTheSpoolStillLandsInItsWindows() {
    ScriptedShard shard = new ScriptedShard(agent("a", 30), agent("b", 0));
    int earlyBytes = 0;
    for (long end = 10; end <= 24_000; end += 10) {
      shard.record(1, Event.collect(at(end - 10), lat(0), lon(0), "a", "near"));
      for (int second = 9; second > 5; second--) {
        shard.record(1, Event.emit(at(end - second), lat(0), lon(0), 10));
      }
      shard.record(1, Event.emit(at(end - 4), 0, 0, end % 40 == 0 ? 1 : 0));
      shard.record(1, Event.position(at(end - 2), lat(0), lon(15)));
      if (end % 100 == 0) {
        shard.seal(end, 1);
        shard.decide(end + 3);
      }
      earlyBytes = end == 12_000 ? shard.restart() : earlyBytes;
    }
    assertThat(shard.restart()).isLessThan(earlyBytes * 102 / 100);

    shard.record(DARK, Event.collect(at(1005), lat(0), lon(0), "b", "near"));
    shard.record(DARK, Event.position(at(1006), lat(0), lon(30)));
    shard.record(DARK, Event.emit(at(2002), lat(0), lon(0), 60));
    shard.record(DARK, Event.position(at(2009), lat(0), lon(30)));
    shard.seal(24_000, DARK);
    shard.decide(24_003);

    assertThat(shard.verdict(SITES, 1000).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(SITES, 2000).isAllClear()).isTrue();
    assertThat(shard.verdict(ZONES, 2000).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(ZONES, 2020).isAllClear()).isTrue();
    assertThat(shard.verdict(ZONES, 2030).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(CELLS, 2000).answer()).isEqualTo(Answer.VIOLATION);
  }

  /** {@code -Dseeds=N} runs more. */
  @Test
  void itsSpoolGivesTheVerdictsThatTimelyEvidenceWouldHave() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 8); seed++) {
      Random random = new Random(seed);
      Mission drawn = RandomMission.of(random);
      Mission mission = drawn.endingAt(drawn.startOf(drawn.firstWindow() + WINDOWS));
      mission = seed % 2 == 0 ? mission : mission.withTolerance(RandomMission.tolerance(random));
      Trace trace = RandomLog.trace(mission, random, true);
      List<Action> actions = new ArrayList<>();
      for (int agent = 0; agent < mission.agents().size(); agent++) {
        for (Event event : trace.log(agent).events()) {
          if (event.timeMs() < mission.endsMs()) {
            actions.add(new Action(agent, event));
          }
        }
      }
      actions.sort(Comparator.comparingLong(action -> action.event().timeMs()));

      List<Verdict> timely = new ArrayList<>();
      Checker checker = new Checker(mission, timely::add);
      actions.forEach(action -> checker.accept(action.agent(), action.event()));
      checker.finish();

      Map<String, String> late = byWindow(mission, withADarkAgent(mission, actions, random));
      for (Map.Entry<String, String> expected : byWindow(mission, timely).entrySet()) {
        // A timely Clear does not wait for the next window's fixes, which may bring it too close.
        if (!(expected.getValue().equals("CLEAR COMPLETE")
            && TOO_CLOSE.equals(late.get(expected.getKey())))) {
          assertThat(late.get(expected.getKey()))
              .as("seed %d, %s", seed, expected.getKey())
              .startsWith(expected.getValue().replace(TOO_CLOSE, "UNKNOWN LOST"));
        }
      }
    }
  }

  private static List<Verdict> withADarkAgent(
      Mission mission, List<Action> actions, Random random) {
    ScriptedShard shard = new ScriptedShard(mission);
    int[] heard = IntStream.range(1, mission.agents().size()).toArray();
    int next = 0;
    for (long window = mission.firstWindow(); window <= mission.lastWindow(); window++) {
      for (;
          next < actions.size() && actions.get(next).event().timeMs() < mission.endOf(window);
          next++) {
        if (actions.get(next).agent() != DARK) {
          shard.record(actions.get(next).agent(), actions.get(next).event());
        }
      }
      shard.sealWindow(window, heard);
      shard.decideAt(mission.endOf(window));
      if (random.nextInt(30) == 0) {
        shard.restart();
      }
    }
    long endMs = mission.endsMs() + 3000;
    if (random.nextBoolean()) {
      shard.follow(
          Amendment.end(mission, mission.agents().get(DARK).name(), mission.endsMs(), true));
      shard.decideAt(endMs);
    }
    for (Action action : actions) {
      if (action.agent() == DARK) {
        shard.record(DARK, action.event());
        if (random.nextInt(50) == 0) {
          shard.decideAt(endMs);
          shard.restart();
        }
      }
    }
    shard.sealWindow(mission.lastWindow(), DARK);
    shard.decideAt(endMs);
    return shard.feed();
  }

  private static Map<String, String> byWindow(Mission mission, List<Verdict> records) {
    Map<String, String> answers = new TreeMap<>();
    for (Verdict record : records) {
      for (long ms = record.fromMs(); ms < record.toMs(); ms += mission.windowMs()) {
        answers.put(
            "rule %d, place %d, window %d"
                .formatted(
                    record.rule(), record.place(), mission.windowOf(ms) - mission.firstWindow()),
            describe(record));
      }
    }
    return answers;
  }

  private static String describe(Verdict record) {
    if (record.answer() == Answer.UNKNOWN
        && record.missing().stream().allMatch(gap -> gap.cause() == Missing.Cause.TOO_CLOSE)) {
      return TOO_CLOSE;
    }
    return (record.contradicted() ? "contradicted " : "")
        + record.answer()
        + " "
        + record.evidence();
  }
}
