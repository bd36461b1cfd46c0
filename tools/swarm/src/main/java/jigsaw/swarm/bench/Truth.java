package jigsaw.swarm.bench;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.core.spec.Mission;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import jigsaw.judge.LinkHistory;
import jigsaw.judge.oracle.Trace;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.play.Portion;

/** What the agents recorded and what their links did, as the judge takes them. */
public record Truth(Trace trace, LinkHistory links) {

  /** Small parts share a dark squad's long logs among the cores. */
  private static final int AGENTS_PER_PART = 8;

  /** Each part goes through the whole fleet and all its jams. */
  private static final int MOST_PARTS = 750;

  private static final int SLICE_MS = 3_600_000;

  /** Reads the sources side by side. Each agent's lines must all be in one of them. */
  public static Truth read(Mission mission, List<Supplier<TraceSource>> sources) {
    Truth truth = new Truth(new Trace(mission), new LinkHistory(mission.agents().size()));
    sources.parallelStream().forEach(truth::add);
    return truth;
  }

  /** Generates a portion's lines again. The other agents' logs stay empty. */
  static Truth of(Scenario scenario, Portion portion) {
    int agents = portion.sizeIn(scenario.mission().agents().size());
    int ofEach = Math.max(AGENTS_PER_PART, agents / MOST_PARTS);
    int parts = Math.ceilDiv(agents, ofEach);
    return read(
        scenario.mission(),
        IntStream.range(0, parts)
            .<Supplier<TraceSource>>mapToObj(
                part ->
                    () ->
                        scenario.bursts(
                            agent -> portion.holds(agent) && portion.rankOf(agent) / ofEach == part,
                            SLICE_MS))
            .toList());
  }

  private void add(Supplier<TraceSource> opener) {
    try (TraceSource source = opener.get()) {
      for (TraceLine line = source.next(); line != null; line = source.next()) {
        switch (line) {
          case TraceLine.Recorded recorded -> trace.add(recorded.agent(), recorded.event());
          case TraceLine.LinkChange change -> add(change);
        }
      }
    }
  }

  private void add(TraceLine.LinkChange change) {
    LinkHistory.State state =
        switch (change.effect()) {
          case UP -> LinkHistory.State.UP;
          case JAM, PAUSE, DOWN -> LinkHistory.State.JAM;
          case DEAF -> LinkHistory.State.DEAF;
          case RESET -> null;
        };
    if (state != null) {
      change.agents().forEach(agent -> links.set(agent, change.timeMs(), state, change.delayMs()));
    }
  }
}
