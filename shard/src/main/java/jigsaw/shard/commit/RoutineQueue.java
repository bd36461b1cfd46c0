package jigsaw.shard.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Report;
import jigsaw.core.spec.Mission;
import jigsaw.decide.Decider;
import jigsaw.decide.TaskScope;
import jigsaw.decide.archive.ArchiveRead;
import jigsaw.decide.region.state.Import;
import jigsaw.shard.state.Entry;

/** The reports and tasks that no Violation waits for: when a leader proposes them, and how many. */
final class RoutineQueue {
  static final long NEVER = Long.MAX_VALUE;

  /** How long a report waits for company. */
  private static final long LINGER_MS = 30;

  /** With two, the members work on one while the other is synced. */
  private static final int MOST_IN_FLIGHT = 2;

  private static final int ENTRY_BYTES = 512 << 10;
  private static final int MOST_IMPORTED_ITEMS = 8192;

  /** An entry takes at least this share of the waiting reports, so that a backlog drains. */
  private static final int BACKLOG_DIVISOR = 4;

  /** The start of a window is left to the Violations that carry on into it. */
  private static final long QUIET_MS = 100;

  /**
   * Clears wait for a pause this long in the coverage. Until then most places are still blocked,
   * and would be tried again and again.
   */
  private static final long MARKER_GAP_MS = 50;

  private static final long MOST_MARKER_WAIT_MS = 650;

  /** A shard that is this late has been down, and its whole fleet is calling in. */
  private static final long OUTAGE_MS = 2000;

  private static final long CALLING_MS_PER_AGENT = 2;
  private static final long MOST_CALLING_MS = 15_000;

  /** What Unknowns may take from the Violations of a fleet that is calling in. */
  private static final long CALLING_ALLOWANCE_NANOS = 1_000_000_000;

  private static final TaskScope BUT_LATEST = new TaskScope(false, true);

  /** What one entry takes. */
  record Slice(
      List<ReportSequencer.Waiting> reports,
      List<Import> imports,
      long workUnits,
      TaskScope scope) {
    Entry toEntry(long nowMs, List<EventResponse> responses, List<ArchiveRead.Part> readBack) {
      List<Entry.StreamReport> taken =
          reports.stream().map(ReportSequencer.Waiting::report).toList();
      return new Entry(
          nowMs,
          Entry.NOTHING_URGENT,
          taken,
          responses,
          readBack,
          workUnits,
          scope,
          imports,
          Entry.SAME_HISTORY);
    }
  }

  private final LeaderState state;
  private final Deque<ReportSequencer.Waiting> reports = new ArrayDeque<>();
  private final Deque<Import> imports = new ArrayDeque<>();
  private int inFlight;
  private long workUnitsInFlight;
  private long waitingItems;
  private long inputDueMs = NEVER;
  private long coverageMs;
  private long tasksSinceMs = NEVER;
  private long callingUntilMs;

  /** The {@code Pace.announcingNanos} at which that allowance is used up. */
  private long allowanceEndNanos;

  RoutineQueue(LeaderState state) {
    this.state = state;
  }

  void add(ReportSequencer.Waiting arrived, long nowMs) {
    reports.add(arrived);
    waitingItems += itemsOf(arrived);
    if (!arrived.report().report().coverage().isEmpty()) {
      coverageMs = nowMs;
    }
    dueBy(waitingItems >= 2 * state.pace().leastUnits() ? 0 : nowMs + LINGER_MS);
  }

  void add(Import part, long nowMs) {
    imports.add(part);
    waitingItems += part.size();
    boolean pressing = !part.proofs().isEmpty() || waitingItems >= 2 * state.pace().leastUnits();
    dueBy(pressing ? 0 : nowMs + LINGER_MS);
  }

  /** Asks for an entry that has other routine input. */
  void expectInput(long nowMs) {
    dueBy(nowMs + LINGER_MS);
  }

  void dueBy(long timeMs) {
    inputDueMs = Math.min(inputDueMs, timeMs);
  }

  /**
   * After an outage, limits the time spent on Unknowns while the fleet calls in. Call it before the
   * time is proposed. Their cost matters only where windows are short.
   */
  void noteLateness(long nowMs) {
    long callingMs = Math.min(CALLING_MS_PER_AGENT * mission().agents().size(), MOST_CALLING_MS);
    if (nowMs - OUTAGE_MS > state.latestDecider().nextDueMs()
        && mission().windowMs() <= 2 * callingMs) {
      if (nowMs >= callingUntilMs) {
        allowanceEndNanos = state.pace().announcingNanos() + CALLING_ALLOWANCE_NANOS;
      }
      callingUntilMs = nowMs + callingMs;
    }
  }

  /** When the next slice is due, or {@link #NEVER}. */
  long dueMs(long nowMs) {
    if (inFlight >= MOST_IN_FLIGHT) {
      return NEVER;
    }
    // A clock that is unconfirmed, or steps back, must not hold a report.
    boolean useless = nowMs == 0 || inputDueMs > nowMs + LINGER_MS;
    return useless && inputDueMs != NEVER ? 0 : Math.min(inputDueMs, tasksDueMs(nowMs));
  }

  /** The work is in the units of {@link Decider#doTasks}; an item of a report counts as one. */
  Slice take(long nowMs, long quickestCommitNanos) {
    boolean tasksAreDue = nowMs >= tasksDueMs(nowMs);
    tasksSinceMs = tasksAreDue ? Math.min(tasksSinceMs, nowMs) : NEVER;
    long units = state.pace().units(quickestCommitNanos, tasksAreDue ? nowMs - tasksSinceMs : 0);
    long mostItems = Math.max(units, waitingItems / BACKLOG_DIVISOR);
    List<ReportSequencer.Waiting> taken = new ArrayList<>();
    long items = 0;
    long doubtsLeft = state.pace().doubts(quickestCommitNanos);
    for (int bytes = 0;
        !reports.isEmpty() && items < mostItems && bytes < ENTRY_BYTES && doubtsLeft > 0; ) {
      ReportSequencer.Waiting next = reports.remove();
      taken.add(next);
      bytes += next.bytes();
      items += itemsOf(next);
      doubtsLeft -= next.report().report().doubts().size();
    }
    // Each kind has its own share, so that neither's backlog starves the other.
    List<Import> imported = new ArrayList<>();
    for (long most = items + Math.min(mostItems, MOST_IMPORTED_ITEMS);
        !imports.isEmpty() && items < most; ) {
      imported.add(imports.remove());
      items += imported.getLast().size();
    }
    waitingItems -= items;
    inputDueMs = reports.isEmpty() && imports.isEmpty() ? NEVER : 0;
    long workUnits = tasksAreDue ? Math.max(units / 2, units - items) : 0;
    inFlight++;
    workUnitsInFlight += workUnits;
    boolean announces =
        nowMs >= callingUntilMs || state.pace().announcingNanos() < allowanceEndNanos;
    return new Slice(
        taken, imported, workUnits, new TaskScope(nowMs >= markersEndMs(nowMs), announces));
  }

  void applied(Slice slice) {
    inFlight--;
    workUnitsInFlight -= slice.workUnits;
    if (!state.latestDecider().hasTasksBeyond(0, slice.scope)) {
      tasksSinceMs = NEVER;
    }
  }

  private long tasksDueMs(long nowMs) {
    Decider decider = state.latestDecider();
    if (!decider.hasTasksBeyond(workUnitsInFlight, TaskScope.ALL)) {
      return NEVER;
    }
    long markersEndMs = markersEndMs(nowMs);
    return nowMs < markersEndMs && decider.hasTasksBeyond(workUnitsInFlight, BUT_LATEST)
        ? windowStartMs(nowMs) + QUIET_MS
        : markersEndMs;
  }

  private long markersEndMs(long nowMs) {
    long startMs = windowStartMs(nowMs);
    long latestMs = startMs + Math.min(MOST_MARKER_WAIT_MS, mission().windowMs() / 2);
    return Math.clamp(coverageMs + MARKER_GAP_MS, startMs + QUIET_MS, latestMs);
  }

  private long windowStartMs(long nowMs) {
    return mission().startOf(mission().windowOf(nowMs));
  }

  private Mission mission() {
    return state.config().rules().mission();
  }

  private static int itemsOf(ReportSequencer.Waiting waiting) {
    Report report = waiting.report().report();
    return 1 + report.facts().size() + report.coverage().size() + report.doubts().size();
  }
}
