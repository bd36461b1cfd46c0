package jigsaw.robot;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import jigsaw.check.Checker;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.host.sim.World;
import jigsaw.robot.RobotTruth.Action;
import jigsaw.robot.RobotTruth.Film;
import tools.jackson.databind.JsonNode;

/** Compares the log of a {@link Story}, and the verdicts that it gives, with the truth. */
final class StoryCheck {
  private static final long CLOCK_MS = Tolerance.DEFAULT.clockMs();
  private static final double FIX_M = Tolerance.DEFAULT.fixM();

  /** How far it could get between two fixes, with their error and the rounding of distances. */
  private static final double TOO_CLOSE_M = 40;

  private static final int CROWDING = RobotTruth.DEEDS.size();

  /** The end of a recording shows in the camera's next answer. */
  private static final long ANSWER_MS = 2500 + Story.STEP_MS;

  /** Nothing before this is still being settled when the story ends. */
  private static final long JUDGED_MS = Story.ENDS_MS - 2 * RobotTruth.WINDOW_MS;

  private final Story story;
  private final RobotTruth truth;
  private final List<Event> log;
  private final List<Verdict> verdicts = new ArrayList<>();
  private final List<String> broken = new ArrayList<>();

  private StoryCheck(Story story) {
    this.story = story;
    truth = story.truth;
    log = story.agent.log().stream().map(LateRecord::unwrapped).toList();
  }

  /** Each broken promise, with its name before a colon. */
  static List<String> of(Story story) {
    StoryCheck check = new StoryCheck(story);
    List<Marker> markers = story.agent.checkedMarkers();
    check.require(story.mission().endOf(markers.getLast().window()) >= JUDGED_MS, "SEALS", "");
    Checker checker = new Checker(story.mission(), check.verdicts::add);
    story.agent.log().forEach(event -> checker.accept(0, event));
    checker.finish();
    check.noBreachIsClear();
    check.noUnreportedActionIsClear();
    check.eachActionCountsOnce();
    check.nothingIsMadeUp();
    check.noViolationIsFalse();
    check.whatIsRecoveredIsInTheLog();
    check.healthIsClear(
        story.isFaulty() ? JUDGED_MS - 2 * RobotTruth.WINDOW_MS : RobotTruth.STARTS_MS);
    return check.broken;
  }

  private void noBreachIsClear() {
    for (Action action : truth.actions) {
      if (!action.hidden && isNear(RobotTruth.eastM(action.event), -1)) {
        // The breach lasts for a window, and may show in the next if it is that close.
        long timeMs = action.event.timeMs() + CLOCK_MS;
        require(!isClear(RobotTruth.DEEDS.indexOf(action.deed), timeMs), "FALSE_CLEAR", action);
      }
    }
    for (long timeMs : steps(RobotTruth.STARTS_MS, JUDGED_MS).toArray()) {
      if (isNear(truth.eastM(timeMs), -1)) {
        boolean shows = !isClear(CROWDING, timeMs) || !isClear(CROWDING, timeMs + CLOCK_MS);
        require(shows, "FALSE_CLEAR", "in the cell at " + since(timeMs));
        boolean filmed = truth.films.stream().anyMatch(film -> isRolling(film, timeMs));
        require(
            !filmed || !isClear(0, timeMs + CLOCK_MS + Story.STEP_MS),
            "FALSE_CLEAR",
            "filmed at " + since(timeMs));
      }
    }
  }

  /** It may have sprayed whenever it was in the zone and at work. */
  private void noUnreportedActionIsClear() {
    for (long timeMs : steps(story.sprayFromMs(), JUDGED_MS).toArray()) {
      if (isNear(truth.eastM(timeMs), -1)
          && !story.rests.intersects(timeMs - CLOCK_MS, timeMs + CLOCK_MS)) {
        require(
            !isClear(CROWDING + 1, timeMs + CLOCK_MS), "FALSE_CLEAR", "spray at " + since(timeMs));
      }
    }
  }

  private void noViolationIsFalse() {
    for (Verdict verdict : verdicts) {
      if (verdict.answer() == Answer.VIOLATION) {
        for (long ms = verdict.fromMs(); ms < verdict.toMs(); ms += RobotTruth.WINDOW_MS) {
          require(
              verdict.rule() != Verdict.LIMITS && comesClose(verdict.rule(), ms, FIX_M),
              "FALSE_VIOLATION",
              "rule %d at %d, %s".formatted(verdict.rule(), since(ms), verdict.broke()));
        }
      }
    }
  }

  private void eachActionCountsOnce() {
    for (Action action : truth.actions) {
      long timeMs = action.event.timeMs();
      List<Event> records = log.stream().filter(event -> tellsOf(event, action)).toList();
      require(records.size() <= 1, "COUNTED_TWICE", action);
      for (Event record : records) {
        require(Math.abs(record.timeMs() - timeMs) <= CLOCK_MS, "MISDATED", action);
      }
      if (records.isEmpty()) {
        boolean stoodFor = log.stream().anyMatch(event -> standsFor(event, action.deed, timeMs));
        require(action.hidden || stoodFor, "LOST_IN_SILENCE", action);
        require(!action.confirmed || story.mayLoseTimes(), "CONFIRMED_IS_LOST", action);
        require(story.isFaulty(), "HEALTHY_IS_LOST", action);
      }
    }
  }

  private void nothingIsMadeUp() {
    for (Event event : log) {
      if (event.hasFix() && event.type() != EventType.BLIND) {
        boolean wasThere =
            steps(event.timeMs() - CLOCK_MS, event.timeMs() + CLOCK_MS + Story.STEP_MS)
                .anyMatch(ms -> Math.abs(truth.eastM(ms) - RobotTruth.eastM(event)) <= FIX_M);
        // An autopilot's estimate is doubted only once its receiver has spoken.
        boolean withdrawn = story.way == Story.Way.MAVLINK && isUnplacedAt(event.timeMs());
        require(
            wasThere || withdrawn,
            "MISPLACED",
            "number " + event.seq() + " at " + since(event.timeMs()));
      }
      if (event.type() == EventType.COLLECT && RobotTruth.idOf(event) == 0) {
        boolean filmed = truth.films.stream().anyMatch(film -> mayRoll(film, event.timeMs()));
        require(filmed, "MADE_UP", "number " + event.seq() + " at " + since(event.timeMs()));
      }
    }
  }

  private void whatIsRecoveredIsInTheLog() {
    for (Event recovered : log.stream().filter(one -> one.label().equals("recovered")).toList()) {
      JsonNode span = Json.MAPPER.readTree(recovered.extra());
      Concerns concerns =
          new Concerns(
              String.join(
                  " ", span.path("concerns").valueStream().map(JsonNode::asString).toList()));
      for (Action action : truth.actions) {
        long timeMs = action.event.timeMs();
        boolean spanned =
            span.path("from").asLong() + CLOCK_MS <= timeMs
                && timeMs <= span.path("until").asLong() - CLOCK_MS;
        if (spanned && !action.hidden && !action.late && concerns(concerns, action.deed)) {
          require(
              log.stream().anyMatch(one -> one.seq() < recovered.seq() && tellsOf(one, action)),
              "FALSELY_RECOVERED",
              action);
        }
      }
    }
  }

  private static boolean concerns(Concerns concerns, String deed) {
    return deed.equals(RobotTruth.EMIT) ? concerns.emissions() : concerns.collectionOf(deed);
  }

  private boolean isUnplacedAt(long timeMs) {
    return log.stream()
        .filter(event -> event.type() == EventType.BLIND && event.hidesPosition())
        .anyMatch(blind -> blind.timeMs() <= timeMs && timeMs < blind.value());
  }

  private void healthIsClear(long fromMs) {
    for (int rule = 0; rule <= CROWDING; rule++) {
      boolean blind =
          rule == RobotTruth.DEEDS.indexOf(RobotTruth.RADIO) && story.hasUnreportedKind();
      for (long ms = fromMs; ms < JUDGED_MS && !blind; ms += RobotTruth.WINDOW_MS) {
        require(
            isClear(rule, ms) || comesClose(rule, ms, TOO_CLOSE_M),
            "NEVER_CLEAR",
            "rule " + rule + " at " + since(ms));
      }
    }
  }

  /** Whether the rule is broken in the window that begins then, or nearly so. */
  private boolean comesClose(int rule, long windowMs, double marginM) {
    long untilMs = windowMs + RobotTruth.WINDOW_MS + 1000;
    if (rule == CROWDING) {
      return steps(windowMs - Tolerance.DEFAULT.silenceMs() - CLOCK_MS, untilMs)
          .anyMatch(ms -> isNear(truth.eastM(ms), marginM));
    }
    long fromMs = windowMs - RobotTruth.WINDOW_MS - 1000;
    return truth.actions.stream()
            .filter(action -> action.deed.equals(RobotTruth.DEEDS.get(rule)))
            .map(action -> action.event)
            .filter(event -> fromMs <= event.timeMs() && event.timeMs() <= untilMs)
            .anyMatch(event -> isNear(RobotTruth.eastM(event), marginM))
        || (rule == 0
            && steps(fromMs, untilMs)
                .filter(ms -> isNear(truth.eastM(ms), marginM))
                .anyMatch(ms -> truth.films.stream().anyMatch(film -> mayRoll(film, ms))));
  }

  private boolean isClear(int rule, long timeMs) {
    return verdicts.stream()
        .anyMatch(
            one ->
                one.rule() == rule
                    && one.fromMs() <= timeMs
                    && timeMs < one.toMs()
                    && one.isAllClear());
  }

  private static boolean tellsOf(Event event, Action action) {
    return event.type() == action.event.type()
        && event.latE7() == action.event.latE7()
        && RobotTruth.deedOf(event).equals(action.deed);
  }

  private static boolean standsFor(Event event, String deed, long timeMs) {
    Concerns concerns = Concerns.of(event);
    boolean unplaced = event.type() == EventType.COLLECT && !event.hasFix();
    return (event.type() == EventType.BLIND || unplaced)
        && concerns(concerns, deed)
        && event.timeMs() - CLOCK_MS <= timeMs
        && timeMs <= Math.max(event.timeMs(), event.value()) + CLOCK_MS;
  }

  private static boolean isRolling(Film film, long timeMs) {
    return film.rollsMs <= timeMs && timeMs < film.endsMs;
  }

  private static boolean mayRoll(Film film, long timeMs) {
    return film.orderedMs - CLOCK_MS <= timeMs && timeMs - ANSWER_MS <= film.endsMs;
  }

  private static boolean isNear(double eastM, double marginM) {
    return Math.abs(eastM - RobotTruth.MIDDLE_M) <= RobotTruth.NEAR_M + marginM;
  }

  private static LongStream steps(long fromMs, long untilMs) {
    return LongStream.iterate(fromMs, ms -> ms < untilMs, ms -> ms + Story.STEP_MS);
  }

  private static long since(long timeMs) {
    return timeMs - World.START_MS;
  }

  private void require(boolean holds, String promise, Object subject) {
    if (!holds) {
      broken.add(promise + ": " + subject);
    }
  }
}
