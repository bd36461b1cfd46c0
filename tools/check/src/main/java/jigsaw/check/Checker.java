package jigsaw.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;

/** Judges a whole trace in one process, with the same folds and decider as the cluster. */
public final class Checker {
  private static final long NO_WINDOW = -1;

  /** A lasting breach is proved window by window, so a long stretch is judged in steps. */
  private static final long MIN_STEP_WINDOWS = 1 << 10;

  private static final long MAX_STEP_WINDOWS = 1 << 18;
  private static final long MAX_WORK_BETWEEN_EVENTS = 2_000_000;

  /** Events before the lookback are kept up to this size, for late emissions to be added to. */
  private static final long MAX_KEPT_BYTES = 128L << 20;

  /** The events that a late emission would be added to have been dropped. */
  public static final class TooLateException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private TooLateException() {
      super("this late emission lies further back than one process keeps of so large a trace");
    }
  }

  /** A stretch without events would take too long to judge, which usually means a wrong date. */
  public static final class TooLongException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private TooLongException(long windows) {
      super(
          "a breach goes on through "
              + windows
              + " windows without any event, which is too long to judge");
    }
  }

  private final Mission mission;
  private final Consumer<Verdict> out;
  private final SteppedCheck check;
  private final Rulebook rulebook;
  private final long lookbackMs;
  private final NavigableMap<Long, List<Verdict>> runs = new TreeMap<>();

  /**
   * What is stamped after the mission's end, which counts only for agents with late records there.
   */
  private final Map<Integer, RecordedLog> afterEnd = new HashMap<>();

  private final BitSet lateAfterEnd = new BitSet();
  private long keptFromMs;
  private long window = NO_WINDOW;
  private long sealedWindow;

  /** Counts each record, and each window of a Violation. */
  private long work;

  /** {@code out} gets the final records at {@link #finish}, by rule, place and time. */
  public Checker(Mission mission, Consumer<Verdict> out) {
    this(mission, out, SteppedCheck.Workers.IN_TURN);
  }

  public Checker(Mission mission, Consumer<Verdict> out, SteppedCheck.Workers workers) {
    this.rulebook = new Rulebook(mission);
    this.mission = mission;
    this.sealedWindow = mission.firstWindow() - 1;
    this.out = out;
    this.check = new SteppedCheck(rulebook, workers);
    this.lookbackMs =
        rulebook.rules().stream().mapToLong(rule -> rule.summary().unnamedMs()).max().orElse(0);
  }

  /** Takes the trace's next event. Events come in time order, and are numbered here. */
  public void accept(int agent, Event event) {
    long eventWindow = mission.windowOf(event.timeMs());
    Event late = LateRecord.heldBy(event);
    if (late != null
        && rulebook.rules().stream()
            .anyMatch(rule -> rule.summary().unnamedMs() > 0 && rule.filter().takes(late))
        && lookbackMs > 0
        && late.timeMs() >= mission.startsMs()
        && Math.max(mission.startsMs(), late.timeMs() - lookbackMs - mission.windowMs())
            < keptFromMs) {
      throw new TooLateException();
    }
    if (eventWindow > mission.lastWindow()) {
      afterEnd
          .computeIfAbsent(agent, _ -> new RecordedLog(agent, mission.windowMs()))
          .record(event);
      if (late != null) {
        lateAfterEnd.set(agent);
      }
      return;
    }
    if (eventWindow > window
        && (window != NO_WINDOW || eventWindow - sealedWindow > MIN_STEP_WINDOWS)) {
      sealThrough(eventWindow - 1);
    }
    window = Math.max(window, eventWindow);
    check.record(agent, event);
  }

  /**
   * Ends the trace: at the mission's end if it has one, and otherwise with the last event's window.
   */
  public void finish() {
    long last = mission.endsMs() == Mission.NO_END ? window : mission.lastWindow();
    sealThrough(last);
    afterEnd.forEach(
        (agent, rest) -> {
          if (lateAfterEnd.get(agent)) {
            check.deliver(agent, rest);
          }
        });
    if (!lateAfterEnd.isEmpty()) {
      check.decide(mission.endOf(last), this::keep);
    }
    for (List<Verdict> records : runs.values()) {
      records.forEach(out);
    }
  }

  private void sealThrough(long last) {
    long windows = last - sealedWindow;
    long workBefore = work;
    for (long step = MIN_STEP_WINDOWS; last - sealedWindow > step; ) {
      long before = work;
      sealAtOnce(sealedWindow + step);
      if (work - workBefore > MAX_WORK_BETWEEN_EVENTS) {
        throw new TooLongException(windows);
      }
      step = work - before < step ? Math.min(2 * step, MAX_STEP_WINDOWS) : MIN_STEP_WINDOWS;
    }
    sealAtOnce(last);
  }

  private void sealAtOnce(long last) {
    if (last < mission.firstWindow()) {
      return;
    }
    check.sealAll(last);
    sealedWindow = last;
    long nowMs = mission.endOf(last);
    check.decide(nowMs, this::keep);
    check.reportOverdue(nowMs);
    forgetSomeBefore(nowMs - lookbackMs);
  }

  private void forgetSomeBefore(long timeMs) {
    if (lookbackMs == 0) {
      keptFromMs = timeMs;
    } else if (check.keptBytes() > MAX_KEPT_BYTES) {
      long fromMs = Math.max(keptFromMs, mission.startsMs());
      keptFromMs = fromMs + Math.max(0, timeMs - fromMs) / 4;
    }
    check.forgetBefore(keptFromMs);
  }

  private void keep(Verdict record) {
    work +=
        record.answer() == Answer.VIOLATION
            ? (record.toMs() - record.fromMs()) / mission.windowMs()
            : 1;
    if (!record.settled()) {
      return;
    }
    List<Verdict> records =
        runs.computeIfAbsent(HotPlaces.key(record.rule(), record.place()), _ -> new ArrayList<>());
    // A late record changes what was settled, and the later record then replaces the earlier.
    Deque<Verdict> overlapped = new ArrayDeque<>();
    while (record.rule() != Verdict.LIMITS
        && !records.isEmpty()
        && records.getLast().toMs() > record.fromMs()) {
      overlapped.addFirst(records.removeLast());
    }
    Verdict first = overlapped.peekFirst();
    if (first != null && first.fromMs() < record.fromMs()) {
      append(first.over(first.fromMs(), record.fromMs(), first.events()), records);
    }
    append(record, records);
    for (Verdict old : overlapped) {
      if (old.toMs() > record.toMs()) {
        append(old.over(Math.max(old.fromMs(), record.toMs()), old.toMs(), old.events()), records);
      }
    }
  }

  private static void append(Verdict record, List<Verdict> records) {
    boolean continues = !records.isEmpty() && records.getLast().isContinuedBy(record);
    records.add(continues ? records.removeLast().continuedBy(record) : record);
  }
}
