package jigsaw.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.InputException;
import jigsaw.files.trace.AllCores;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceReader;

/** Judges a trace as all that its agents recorded, on other threads while the caller's reads it. */
public final class TraceCheck {
  private static final int CHUNK_EVENTS = 4096;

  /** Reading goes on while a large fleet's window is judged. */
  private static final int CHUNKS_AHEAD = 128;

  private record Line(long number, int agent, Event event) {}

  private final String file;
  private final ExecutorService judge;
  private final List<Verdict> verdicts = new ArrayList<>();

  /** Each step follows the one before, and fails with it. */
  private final Deque<CompletableFuture<Checker>> steps = new ArrayDeque<>();

  private List<Line> chunk = new ArrayList<>();

  private TraceCheck(Mission mission, String file, ExecutorService judge) {
    this.file = file;
    this.judge = judge;
    steps.add(
        CompletableFuture.supplyAsync(
            () -> new Checker(mission, verdicts::add, AllCores::forEach), judge));
  }

  /**
   * The final record of every window.
   *
   * @throws InputException also if no event lies in the mission, since nothing would then be judged
   */
  public static List<Verdict> verdicts(
      Mission mission, TraceReader trace, Consumer<TraceLine> progress) {
    try (ExecutorService judge = Executors.newSingleThreadExecutor()) {
      TraceCheck check = new TraceCheck(mission, trace.here("").file(), judge);
      long lastLine = 0;
      try {
        for (TraceLine line = trace.next(); line != null; line = trace.next()) {
          if (line instanceof TraceLine.Recorded(int agent, Event event)) {
            long number = trace.here("").line();
            if (mission.windowOf(event.timeMs()) <= mission.lastWindow()) {
              lastLine = event.timeMs() < mission.startsMs() ? 0 : number;
            }
            check.add(new Line(number, agent, event));
          }
          progress.accept(line);
        }
      } finally {
        // What judging finds wrong lies before any line that reading refuses.
        check.submit(0);
      }
      return check.finish(lastLine);
    }
  }

  private void add(Line line) {
    chunk.add(line);
    if (chunk.size() == CHUNK_EVENTS) {
      submit(CHUNKS_AHEAD);
    }
  }

  /** Hands the chunk over, and waits until at most so many are still to be judged. */
  private void submit(int mostAhead) {
    List<Line> lines = chunk;
    chunk = new ArrayList<>();
    steps.add(steps.getLast().thenApplyAsync(checker -> accept(lines, checker), judge));
    if (steps.size() > mostAhead) {
      while (steps.size() > mostAhead + 1) {
        steps.removeFirst();
      }
      await(steps.getFirst());
    }
  }

  private Checker accept(List<Line> lines, Checker checker) {
    for (Line line : lines) {
      try {
        checker.accept(line.agent, line.event);
      } catch (Checker.TooLongException e) {
        throw new InputException(
            file, line.number, "before this line, " + e.getMessage() + "; is its time right?");
      } catch (Checker.TooLateException e) {
        throw new InputException(
            file,
            line.number,
            e.getMessage() + "; play the trace to a cluster with `jigsaw swarm`");
      }
    }
    return checker;
  }

  private List<Verdict> finish(long lastLine) {
    if (lastLine == 0) {
      throw new InputException(
          file, 0, "it holds no events within the mission, so there is nothing to check");
    }
    try {
      await(steps.getLast()).finish();
    } catch (Checker.TooLongException e) {
      throw new InputException(
          file,
          lastLine,
          "after this line, " + e.getMessage() + "; is the mission's 'ends' right?");
    }
    return verdicts;
  }

  private static Checker await(CompletableFuture<Checker> step) {
    try {
      return step.join();
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw e;
      }
    }
  }
}
