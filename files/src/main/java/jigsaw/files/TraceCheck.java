package jigsaw.files;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import jigsaw.core.check.Checker;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;

/** Judges a trace as all that its agents recorded. */
public final class TraceCheck {
  private TraceCheck() {}

  /**
   * The final record of every window.
   *
   * @throws InputException also if no event lies in the mission, since nothing would then be judged
   */
  public static List<Verdict> verdicts(
      Mission mission, TraceReader trace, Consumer<TraceLine> progress) {
    List<Verdict> verdicts = new ArrayList<>();
    Checker checker = new Checker(mission, verdicts::add);
    Problem lastEvent = null;
    boolean ended = false;
    try {
      for (TraceLine line = trace.next(); line != null; line = trace.next()) {
        if (line instanceof TraceLine.Recorded(int agent, Event event)
            && mission.windowOf(event.timeMs()) <= mission.lastWindow()) {
          lastEvent = trace.here("");
          checker.accept(agent, event);
        }
        progress.accept(line);
      }
      if (lastEvent == null) {
        throw new InputException(
            trace.here("").file(),
            0,
            "it holds no events within the mission, so there is nothing to check");
      }
      ended = true;
      checker.finish();
    } catch (Checker.TooLongException e) {
      Problem at = Objects.requireNonNull(lastEvent);
      String cause =
          ended
              ? "after this line, %s; is the mission's 'ends' right?"
              : "before this line, %s; is its time right?";
      throw new InputException(at.file(), at.line(), cause.formatted(e.getMessage()));
    }
    return verdicts;
  }
}
