package jigsaw.operator.incident;

import static jigsaw.operator.ScriptedShift.clear;
import static jigsaw.operator.ScriptedShift.crowded;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import jigsaw.operator.ScriptedShift;
import org.junit.jupiter.api.Test;

/** An incident keeps its id, notes and first finding through every join and split. */
class JoinsAndSplitsTest {
  private static final int WINDOWS = 70;

  /** What an operator saw of an incident, and the window in which that was first found. */
  private record Seen(long window, long foundMs) {}

  private final ScriptedShift shift = new ScriptedShift();

  @Test
  void aBacklogThatJoinsTwoBreachesKeepsTheFirstWithItsNote() {
    shift.hear(crowded(0, 2), clear(3));
    Incident first = shift.only();
    shift.acknowledge(first.id(), "day");
    shift.hear(crowded(0, 18), crowded(0, 10));

    assertThat(shift.only())
        .extracting(Incident::id, Incident::foundMs, Incident::resolvedMs)
        .containsExactly(first.id(), first.foundMs(), 0L);
    assertThat(writers(shift, shift.only())).containsExactly("day");
    assertThat(shift.notes().describe(shift.only()).has("acknowledged")).isFalse();
  }

  @Test
  void aPartThatIsSplitOffIsNotNewlyFoundAndStaysAcknowledged() {
    shift.hear(crowded(0, 2), crowded(0, 18));
    long foundMs = shift.nowMs;
    shift.acknowledge(shift.only().id(), "day");
    shift.hear(clear(3));

    assertThat(shift.incidents())
        .hasSize(2)
        .allMatch(one -> shift.notes().describe(one).has("acknowledged"));
    assertThat(shift.incidents().getFirst().foundMs()).isEqualTo(foundMs);
    ScriptedShift alone = new ScriptedShift();
    alone.hear(crowded(0, 18));
    assertThat(shift.incidents().getFirst().id())
        .as("as earlier releases named it, so their notes stay")
        .isEqualTo(alone.only().id());
  }

  @Test
  void everyOrderOfEvidenceKeepsIdsNotesAndFindings() {
    int joins = 0;
    int splits = 0;
    int returns = 0;
    for (int seed = 0; seed < 400; seed++) {
      Run run = new Run(seed);
      run.play();
      joins += run.merged.size();
      splits += run.splits;
      returns += run.returns;
    }
    assertThat(List.of(joins, splits, returns))
        .as("joins, splits and ids that came back")
        .allMatch(count -> count >= 10);
  }

  private static List<String> writers(ScriptedShift shift, Incident incident) {
    return shift.notes().describe(incident).path("notes").findValuesAsString("who");
  }

  /** One place's feed: Violations come in any order, and Clears in the order of their windows. */
  private static final class Run {
    private final ScriptedShift shift = new ScriptedShift();
    private final int seed;
    private final Random random;
    private final Map<Long, Long> foundMsByWindow = new HashMap<>();
    private final Map<String, Seen> seenById = new HashMap<>();
    private final Map<String, Set<Long>> windowsByWriter = new HashMap<>();
    private final Set<Long> acknowledged = new HashSet<>();
    private final Map<String, Integer> episodes = new HashMap<>();
    private final Set<String> merged = new HashSet<>();
    private int splits;
    private int returns;

    Run(int seed) {
      this.seed = seed;
      this.random = new Random(seed);
    }

    void play() {
      List<Long> unfound =
          random
              .longs(7, 0, WINDOWS)
              .distinct()
              .boxed()
              .collect(Collectors.toCollection(ArrayList::new));
      long settled = 0;
      while (settled < WINDOWS) {
        if (!unfound.isEmpty() && (unfound.contains(settled) || random.nextInt(8) == 0)) {
          long window = unfound.remove(random.nextInt(unfound.size()));
          shift.hear(crowded(0, window));
          foundMsByWindow.put(window, shift.nowMs);
        } else {
          shift.hear(foundMsByWindow.containsKey(settled) ? crowded(0, settled) : clear(settled));
          settled++;
        }
        check();
        if (!shift.incidents().isEmpty() && random.nextInt(10) == 0) {
          note(shift.incidents().get(random.nextInt(shift.incidents().size())));
        }
      }
    }

    private void note(Incident incident) {
      String writer = "writer " + windowsByWriter.size();
      shift.acknowledge(incident.id(), writer);
      windowsByWriter.put(writer, windowsOf(incident));
      acknowledged.addAll(windowsOf(incident));
      assertThat(shift.notes().describe(incident).has("acknowledged")).isTrue();
    }

    private Set<Long> windowsOf(Incident incident) {
      return foundMsByWindow.keySet().stream()
          .filter(window -> incident.covered().times().contains(window * 10_000))
          .collect(Collectors.toSet());
    }

    /** A note covers a breach for as long as it goes on without a break. */
    private boolean reachesNote(long window, int step) {
      return acknowledged.contains(window)
          || (foundMsByWindow.containsKey(window + step) && reachesNote(window + step, step));
    }

    private void check() {
      String context = "seed " + seed;
      assertThat(shift.book().incidents(shift.nowMs))
          .extracting(Incident::id)
          .as(context)
          .doesNotHaveDuplicates();
      assertThat(shift.incidents().stream().flatMap(one -> windowsOf(one).stream()))
          .as(context)
          .containsExactlyInAnyOrderElementsOf(foundMsByWindow.keySet());
      for (Incident incident : shift.incidents()) {
        Set<Long> windows = windowsOf(incident);
        if (!seenById.containsKey(incident.id())) {
          long first = Collections.min(windows, Comparator.comparing(foundMsByWindow::get));
          seenById.put(incident.id(), new Seen(first, foundMsByWindow.getOrDefault(first, 0L)));
          splits += incident.foundMs() < shift.nowMs ? 1 : 0;
        }
        returns += merged.remove(incident.id()) ? 1 : 0;
        windowsByWriter.forEach(
            (writer, noted) -> {
              if (!Collections.disjoint(noted, windows)) {
                assertThat(writers(shift, incident)).as(context).containsOnlyOnce(writer);
              }
            });
        if (shift.notes().describe(incident).has("acknowledged")) {
          assertThat(windows)
              .as(context)
              .allMatch(one -> reachesNote(one, 1) || reachesNote(one, -1));
        }
        int episode = shift.notes().episode(incident);
        assertThat(episode)
            .as(context)
            .isGreaterThanOrEqualTo(episodes.getOrDefault(incident.id(), 1));
        episodes.put(incident.id(), episode);
      }
      seenById.forEach(
          (id, seen) -> {
            Incident whole = shift.withId(id);
            assertThat(windowsOf(whole)).as(context).contains(seen.window);
            if (whole.id().equals(id)) {
              assertThat(whole.foundMs()).as(context).isEqualTo(seen.foundMs);
            } else {
              assertThat(whole.foundMs()).as(context).isLessThan(seen.foundMs);
              merged.add(id);
            }
          });
    }
  }
}
