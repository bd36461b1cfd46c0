package jigsaw.operator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.operator.ScriptedShift;
import org.junit.jupiter.api.Test;

/** Nodes hear the shards in different orders. Here each shard has the place of its number. */
class SeveralShardsTest {
  @Test
  void anOutageIsOneIncidentWithOneIdInEveryOrder() {
    Incident incident =
        inEveryOrder(
            List.of(awaiting(0, 1), awaiting(0, 2), clear(0, 1), clear(0, 2)),
            List.of(
                awaiting(1, 2),
                awaiting(1, 3),
                clear(1, 2),
                awaiting(1, 4),
                clear(1, 3),
                clear(1, 4)));

    assertThat(incident.fromMs()).isEqualTo(10_000);
    assertThat(incident.resolvedMs()).isEqualTo(72_000);
  }

  @Test
  void aLossIsOneIncidentWithOneIdInEveryOrder() {
    Incident incident = inEveryOrder(List.of(lost(0, 3, 0)), List.of(lost(1, 1, 1), lost(1, 2, 1)));

    assertThat(incident.grounds().agents()).containsExactly("a1", "a0");
  }

  @Test
  void anAgentsLimitsHaveAsMuchNewsInEveryOrder() {
    List<EventRange> own = List.of(new EventRange(0, 1, 1));
    List<EventRange> joint = List.of(new EventRange(0, 1, 1), new EventRange(2, 1, 1));
    List<Verdict.Subject> clears = List.of(ScriptedShift.window(ScriptedShift.CELLS, 1, 1));
    List<Verdict> records = new ArrayList<>();
    for (long fromMs : List.of(0L, 100_000L, 200_000L, 210_000L)) {
      records.add(Verdict.limits(0, fromMs, fromMs + 10_000, Limit.SPEED, own, List.of()));
    }
    records.add(Verdict.limits(0, 0, 10_000, Limit.SPEED, joint, clears));
    for (int seed = 0; seed < 30; seed++) {
      Collections.shuffle(records, new Random(seed));
      ScriptedShift shift = new ScriptedShift();
      records.forEach(shift::hear);
      assertThat(shift.notes().latest(shift.only()).number()).isEqualTo(4);
    }
  }

  @Test
  void anAgentsLimitsHaveOneIdInEveryOrderAndTheOtherLeadsToIt() {
    List<EventRange> own = List.of(new EventRange(0, 1, 1));
    List<Verdict> records =
        List.of(
            Verdict.limits(0, 0, 10_000, Limit.SPEED, own, List.of()),
            Verdict.limits(0, 20_000, 30_000, Limit.SPEED, own, List.of()));
    List<ScriptedShift> nodes = List.of(new ScriptedShift(), new ScriptedShift());
    List<String> shown = new ArrayList<>();

    for (int first = 0; first < 2; first++) {
      ScriptedShift node = nodes.get(first);
      node.hear(first, records.get(first), 31_000 + first);
      shown.add(node.only().id());
      node.hear(1 - first, records.get(1 - first), 31_001 - first);
    }

    for (ScriptedShift node : nodes) {
      assertThat(shown).map(id -> node.withId(id).id()).containsOnly(shown.getFirst());
    }
  }

  @Test
  void aWaitKeepsItsIdWhenAShortOneOfAnotherShardEnds() {
    ScriptedShift shift = new ScriptedShift();
    shift.nowMs = 92_000;
    shift.hear(0, awaiting(0, 8), 91_000);
    shift.hear(1, awaiting(1, 1), 91_500);
    String id =
        shift.incidents().stream()
            .filter(one -> one.fromMs() == 10_000)
            .findAny()
            .orElseThrow()
            .id();

    shift.hear(0, clear(0, 8), 92_000);

    assertThat(shift.only().id()).isEqualTo(id);
  }

  private static Incident inEveryOrder(List<Verdict> one, List<Verdict> other) {
    List<Incident> found = new ArrayList<>();
    int length = one.size() + other.size();
    for (int order = 0; order < 1 << length; order++) {
      if (Integer.bitCount(order) == other.size()) {
        ScriptedShift shift = new ScriptedShift();
        int[] heard = new int[2];
        for (int step = 0; step < length; step++) {
          int shard = order >> step & 1;
          List<Verdict> feed = shard == 0 ? one : other;
          long decidedMs = feed.getFirst().toMs() + 2000 + 8000L * heard[shard];
          shift.hear(shard, feed.get(heard[shard]++), decidedMs);
        }
        found.add(shift.only());
      }
    }
    assertThat(found).containsOnly(found.getFirst());
    return found.getFirst();
  }

  private static Verdict awaiting(int place, long window) {
    Missing silent = new Missing(0, 1, Missing.OPEN, 0, Missing.Cause.SILENT);
    return Verdict.unknown(
        ScriptedShift.window(ScriptedShift.CELLS, place, window),
        Evidence.INCOMPLETE,
        List.of(silent),
        true);
  }

  private static Verdict lost(int place, long window, int agent) {
    Missing blind = new Missing(agent, 1, 1, 0, Missing.Cause.BLIND);
    return Verdict.unknown(
        ScriptedShift.window(ScriptedShift.CELLS, place, window),
        Evidence.LOST,
        List.of(blind),
        true);
  }

  private static Verdict clear(int place, long window) {
    return Verdict.clear(ScriptedShift.window(ScriptedShift.CELLS, place, window), false);
  }
}
