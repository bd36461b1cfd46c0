package jigsaw.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.shard.answer.Rollup;
import jigsaw.wire.Cursor;
import org.jspecify.annotations.Nullable;

/** All that any reader has been shown, against which each further answer is held. */
final class Shown {
  private record Cell(int rule, int place, long window) {}

  private record Position(int shard, long position) {}

  /** What was decided when a query was asked. */
  static final class Floor {
    private final Map<Cell, Verdict> decided;
    private final boolean takenOver;

    private Floor(Map<Cell, Verdict> decided, boolean takenOver) {
      this.takenOver = takenOver;
      this.decided = decided;
    }
  }

  private final Stage stage;
  private final Predicate<Verdict> isProxys;
  private final Map<Cell, Verdict> decided = new LinkedHashMap<>();
  private final Map<Position, Verdict> feed = new HashMap<>();
  private final Map<Integer, RangeSet> skipped = new HashMap<>();

  /** The very records that came from before a take-over, whose evidence the mirror may lack. */
  private final Set<Verdict> ofFormerEpoch = Collections.newSetFromMap(new IdentityHashMap<>());

  private boolean restored;
  private boolean expectsTakeOver;
  private boolean takenOver;

  Shown(Stage stage) {
    this(stage, _ -> false);
  }

  /** Only its owner knows whether a Violation's evidence is complete, and no proxy. */
  Shown(Stage stage, Predicate<Verdict> isProxys) {
    this.isProxys = isProxys;
    this.stage = stage;
  }

  Floor floor() {
    return new Floor(new LinkedHashMap<>(decided), takenOver);
  }

  /** Verdicts may be gone, and the feed skips positions. */
  void restored() {
    decided.clear();
    restored = true;
  }

  /** This region or another is about to be taken over. Only then may a record be unavailable. */
  void expectTakeOver() {
    expectsTakeOver = true;
  }

  /** The feed skips positions, but what it had shown must not go back. */
  void takenOver() {
    restored = true;
    takenOver = true;
    // Until a lost proof is made again, its place's owner says that the window is unavailable.
    decided.values().removeIf(isProxys);
    ofFormerEpoch.addAll(decided.values());
  }

  void requireUndecidedAfter(long timeMs) {
    decided.forEach(
        (cell, verdict) -> {
          if (cell.rule != Verdict.LIMITS && stage.mission().startOf(cell.window) >= timeMs) {
            stage.invariantChecker().broken(Invariant.RESTORE_AWAITS_ORDERS, "%s", verdict);
          }
        });
  }

  /** The feed skips positions. Unless history was lost, no reader may ever have any of them. */
  void skipped(int shard, Cursor before, long firstPosition, long endPosition) {
    skipped.computeIfAbsent(shard, _ -> new RangeSet()).add(firstPosition, endPosition - 1);
    if (!restored
        && (before.position(shard) != firstPosition
            || feed.containsKey(new Position(shard, firstPosition + 1)))) {
      stage
          .invariantChecker()
          .broken(Invariant.FEED_IS_WRITTEN_ONCE, "a skip from %d after %s", firstPosition, before);
    }
  }

  /** One record of a reader's feed, which was at {@code before}. */
  void fed(int shard, Cursor before, Feed.Item item) {
    Verdict verdict = item.verdict();
    long position = before.position(shard);
    Cursor next = before.with(shard, position + 1);
    boolean follows =
        restored
            ? item.cursor().covers(next)
            : item.cursor()
                    .equals(
                        next.ofShards(
                            Math.max(next.positions().size(), item.cursor().positions().size())))
                && !skipped.getOrDefault(shard, new RangeSet()).contains(position);
    Verdict first = feed.putIfAbsent(new Position(shard, item.cursor().position(shard)), verdict);
    if (first == null) {
      stage.invariantChecker().note("record", verdict);
    }
    if (!follows || (first != null && !first.equals(verdict))) {
      stage
          .invariantChecker()
          .broken(Invariant.FEED_IS_WRITTEN_ONCE, "%s after %s, which had %s", item, before, first);
    }
    remember(verdict);
  }

  /**
   * A whole answer to a query for all verdicts.
   *
   * @param known the node's version, if the answer says that there may be a later one
   */
  void polled(
      Floor floor,
      @Nullable Mission known,
      List<Verdict> verdicts,
      List<Verdict.Subject> unavailable) {
    if (takenOver && !floor.takenOver) {
      ofFormerEpoch.addAll(verdicts);
    }
    Map<Cell, Verdict> owed = new LinkedHashMap<>(floor.decided);
    // Such a run ends at the asked node's own time, which may be wrong.
    for (Verdict.Subject run : unavailable) {
      cells(new Verdict.Subject(run.rule(), run.place(), run.fromMs(), Mission.NO_END))
          .forEach(owed::remove);
    }
    if (known != null) {
      owed.keySet().removeIf(cell -> lacks(known, cell));
    }
    for (Verdict verdict : verdicts) {
      for (Cell cell : cells(verdict.subject())) {
        Verdict before = owed.remove(cell);
        if (before != null && !verdict.isUnavailable() && isOlder(verdict, before)) {
          stage
              .invariantChecker()
              .broken(Invariant.VERDICT_IS_FINAL, "%s after %s", verdict, before);
        }
      }
      remember(verdict);
    }
    if (!owed.isEmpty()) {
      stage
          .invariantChecker()
          .broken(Invariant.UNAVAILABLE_IS_NOT_ABSENT, "a query omits %s", owed);
    }
  }

  /** Holds a rule's roll-up against what was shown before it was asked for. */
  void rolledUp(Floor floor, int rule, Rollup rollup) {
    floor.decided.forEach(
        (cell, before) -> {
          long startMs = stage.mission().startOf(cell.window);
          if (cell.rule == rule
              && startMs >= rollup.fromMs()
              && startMs < rollup.toMs()
              && before.answer() == Answer.VIOLATION
              && rollup.answer() != Answer.VIOLATION
              && !rollup.unavailable()) {
            stage
                .invariantChecker()
                .broken(Invariant.VERDICT_IS_FINAL, "%s after %s", rollup, before);
          }
        });
  }

  /** At the end: whether every place of the rule became Clear throughout the roll-up's run. */
  boolean allClear(int rule, Rollup rollup) {
    return IntStream.range(0, stage.mission().rules().get(rule).places().size())
        .mapToObj(place -> new Verdict.Subject(rule, place, rollup.fromMs(), rollup.toMs()))
        .flatMap(subject -> cells(subject).stream())
        .map(decided::get)
        .allMatch(verdict -> verdict != null && verdict.answer() == Answer.CLEAR);
  }

  private static boolean lacks(Mission known, Cell cell) {
    return cell.rule == Verdict.LIMITS
        ? cell.place >= known.agents().size()
        : cell.rule >= known.rules().size()
            || cell.place >= known.rules().get(cell.rule).places().size();
  }

  private void remember(Verdict verdict) {
    boolean marksALoss =
        verdict.answer() == Answer.CLEAR
            && verdict.missing().stream()
                .anyMatch(gap -> gap.cause() == Missing.Cause.HISTORY_LOST);
    if ((verdict.isUnavailable() || marksALoss) && !expectsTakeOver) {
      stage.invariantChecker().broken(Invariant.VERDICT_IS_FINAL, "no region is lost: %s", verdict);
    }
    if (verdict.answer() == Answer.UNKNOWN) {
      return;
    }
    for (Cell cell : cells(verdict.subject())) {
      Verdict before = decided.get(cell);
      if (before != null && before.answer() != verdict.answer()) {
        stage.invariantChecker().broken(Invariant.VERDICT_IS_FINAL, "%s and %s", before, verdict);
      } else if (before == null
          || isOlder(before, verdict)
          || (ofFormerEpoch.contains(before) && !isOlder(verdict, before))) {
        decided.put(cell, verdict);
      }
    }
  }

  private boolean isOlder(Verdict verdict, Verdict other) {
    return verdict.answer() != other.answer()
        || (other.contradicted() && !verdict.contradicted())
        || (verdict.isAllClear() && !other.isAllClear())
        || (other.settled()
            && !verdict.settled()
            && !isProxys.test(verdict)
            && !(ofFormerEpoch.contains(other) && verdict.isEvidenceUnavailable()));
  }

  private List<Cell> cells(Verdict.Subject subject) {
    Mission mission = stage.mission();
    long endMs = Math.min(subject.toMs(), mission.endOf(mission.lastWindow()));
    List<Cell> cells = new ArrayList<>();
    for (long window = mission.windowOf(subject.fromMs());
        mission.startOf(window) < endMs;
        window++) {
      cells.add(new Cell(subject.rule(), subject.place(), window));
    }
    return cells;
  }
}
