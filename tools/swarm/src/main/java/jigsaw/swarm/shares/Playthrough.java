package jigsaw.swarm.shares;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.check.SteppedCheck;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.trace.AllCores;
import jigsaw.files.trace.TraceLine;
import jigsaw.swarm.generate.EventLog;
import jigsaw.swarm.generate.Scenario;

/**
 * Feeds a scenario to the cluster's own folds and decider, a window at a time. An agent whose link
 * is up when a window's Unknowns fall due has delivered all of it, and any other holds it back.
 */
final class Playthrough {
  /** How long after a window's end the feed tells of what is still open. */
  static final long DUE_MS = 2000;

  /** No jam, and no wait for a battery swap, is longer, so no proof needs older events. */
  private static final long KEPT_MS = 45 * 60_000;

  private final Mission mission;
  private final SteppedCheck check;
  private final List<EventLog> logs;
  private final Deque<TraceLine.LinkChange> links;
  private final boolean[] cutOff;
  private final long[] nextWindow;

  /** The largest first, so that no core is left with one at the end. */
  private final List<List<Integer>> squads = new ArrayList<>();

  Playthrough(Scenario scenario) {
    mission = scenario.mission();
    Rulebook rulebook = new Rulebook(mission);
    check = new SteppedCheck(rulebook, AllCores::forEach);
    logs = scenario.logs(_ -> true);
    links = new ArrayDeque<>(scenario.links());
    cutOff = new boolean[logs.size()];
    nextWindow = logs.stream().mapToLong(_ -> mission.firstWindow()).toArray();
    Roster roster = rulebook.roster();
    IntStream.range(0, roster.squadCount()).forEach(_ -> squads.add(new ArrayList<>()));
    IntStream.range(0, logs.size()).forEach(agent -> squads.get(roster.squadOf(agent)).add(agent));
    squads.sort(Comparator.<List<Integer>>comparingInt(List::size).reversed());
  }

  /** Plays this window, which follows the last one played, and gives the feed's new records. */
  void play(long window, Consumer<Verdict> out) {
    long nowMs = mission.endOf(window) + DUE_MS;
    while (!links.isEmpty() && links.getFirst().timeMs() <= nowMs) {
      follow(links.removeFirst());
    }
    AllCores.forEach(
        squads.size(), squad -> squads.get(squad).forEach(agent -> deliver(agent, window)));
    check.reportOverdue(nowMs);
    check.decide(nowMs, out);
    check.forgetBefore(nowMs - KEPT_MS);
  }

  private void follow(TraceLine.LinkChange link) {
    for (int agent : link.agents()) {
      cutOff[agent] =
          switch (link.effect()) {
            case UP, DEAF -> false;
            case JAM, PAUSE, DOWN -> true;
            case RESET -> cutOff[agent];
          };
    }
  }

  private void deliver(int agent, long throughWindow) {
    EventLog log = logs.get(agent);
    for (; !cutOff[agent] && nextWindow[agent] <= throughWindow; nextWindow[agent]++) {
      while (log.nextMs() < mission.endOf(nextWindow[agent])) {
        check.record(agent, log.next().event());
      }
      check.seal(agent, nextWindow[agent]);
    }
  }
}
