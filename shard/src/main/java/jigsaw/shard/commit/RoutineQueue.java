package jigsaw.shard.commit;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.report.Breach;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Report;
import jigsaw.core.spec.Mission;
import jigsaw.decide.Decider;
import jigsaw.decide.TaskScope;
import jigsaw.decide.archive.ArchiveRead;
import jigsaw.decide.region.state.Import;
import jigsaw.shard.state.Entry;
import jigsaw.wire.Timings;

/**
 * What waits for a slice: when a leader proposes one, and what it takes. A slice's size never
 * depends on how much waits. It is filled in this order:
 *
 * <ol>
 *   <li>urgent facts, which have come ahead of their reports;
 *   <li>reports, and as much of other regions' exports, first what came ahead of its turn;
 *   <li>tasks. Judging has a slice's whole work besides. Clears and Unknowns take what is left.
 * </ol>
 */
final class RoutineQueue {
  static final long NEVER = Long.MAX_VALUE;

  /** How long a report waits for company. Its stripe grows uneasy after 75 ms. */
  private static final long LINGER_MS = 45;

  /** Input for this many slices is worth a commit without waiting for more. */
  private static final int ENOUGH_SLICES = 5;

  private static final int ENTRY_BYTES = 512 << 10;

  /** Clears and Unknowns have at least one part in so many of a slice, so that they never stop. */
  private static final int LEAST_TASKS_DIVISOR = 4;

  /** Input that has waited in line, or for credit, for this long is a backlog. */
  private static final long BACKLOG_MS = 250;

  /**
   * During a backlog, Clears and Unknowns get a slice only this often. The coverage that would end
   * most of those Unknowns is at the backlog's end, and they would keep the shard from reaching it.
   */
  private static final long BACKLOG_TASKS_EVERY_MS = 1000;

  /** The start of a window is left to the Violations that carry on into it. */
  private static final long QUIET_MS = 100;

  /**
   * Clears wait for a pause this long in the coverage. Until then most places are still blocked,
   * and would be tried again and again.
   */
  private static final long MARKER_GAP_MS = 50;

  /** A shard that is this late has been down, and its whole fleet is calling in. */
  private static final long OUTAGE_MS = 2000;

  private static final long CALLING_MS_PER_AGENT = 2;
  private static final long MOST_CALLING_MS = 15_000;

  /** What Unknowns may take from the Violations of a fleet that is calling in. */
  private static final long CALLING_ALLOWANCE_NANOS = 1_000_000_000;

  private static final TaskScope BUT_LATEST = new TaskScope(false, true);

  /** What one entry takes. */
  record Slice(
      Report ahead,
      List<ReportSequencer.Waiting> reports,
      List<Import> imports,
      long workUnits,
      TaskScope scope) {
    /** That of all it has from the stripes. */
    long weight() {
      return ahead.facts().size()
          + reports.stream().mapToLong(ReportSequencer.Waiting::weight).sum();
    }

    Entry toEntry(long nowMs, List<EventResponse> responses, List<ArchiveRead.Part> readBack) {
      List<Entry.StreamReport> taken =
          reports.stream().map(ReportSequencer.Waiting::report).toList();
      return new Entry(
          nowMs, ahead, taken, responses, readBack, workUnits, scope, imports, Entry.SAME_HISTORY);
    }
  }

  private final LeaderState state;
  private final InputQueue<Report> ahead = new InputQueue<>(Report::weight);
  private final InputQueue<Import> importsAhead = new InputQueue<>(Import::size);
  private final InputQueue<ReportSequencer.Waiting> reports =
      new InputQueue<>(RoutineQueue::itemsOf);
  private final InputQueue<Import> imports = new InputQueue<>(Import::size);
  private final LateMarkers lateMarkers = new LateMarkers();
  private long inputDueMs = NEVER;
  private long coverageMs;
  private long importedBeyondShare;
  private long backlogSinceMs = NEVER;
  private long tasksDoneMs;
  private long callingUntilMs;

  /** The {@code Pace.announcingNanos} at which that allowance is used up. */
  private long allowanceEndNanos;

  RoutineQueue(LeaderState state) {
    this.state = state;
  }

  Arrival add(ReportSequencer.Waiting arrived, long nowMs) {
    if (!arrived.report().report().coverage().isEmpty()) {
      coverageMs = nowMs;
    }
    return noted(reports.add(arrived), nowMs);
  }

  /** Takes facts and breaches that have come ahead of their reports. */
  Arrival addAhead(Report urgent, long nowMs) {
    return noted(ahead.add(urgent), nowMs);
  }

  Arrival add(Import part, long nowMs) {
    if (!part.proofs().isEmpty()) {
      dueBy(0);
    }
    return noted((part.step() == null ? importsAhead : imports).add(part), nowMs);
  }

  private Arrival noted(Arrival arrival, long nowMs) {
    dueBy(waitingItems() >= ENOUGH_SLICES * state.pace().leastUnits() ? 0 : nowMs + LINGER_MS);
    return arrival;
  }

  long waitingItems() {
    return ahead.items() + importsAhead.items() + reports.items() + imports.items();
  }

  boolean hasReports() {
    return !reports.isEmpty() || !ahead.isEmpty();
  }

  /** Says whether any stripe's reports wait for this shard. Call it after each slice. */
  void noteBacklog(boolean stripesWait, long nowMs) {
    boolean pressed = stripesWait || waitingItems() > 0;
    backlogSinceMs = pressed ? Math.min(backlogSinceMs, nowMs) : NEVER;
  }

  private boolean hasBacklog(long nowMs) {
    // A clock that steps back must not hold the tasks.
    return backlogSinceMs <= nowMs - BACKLOG_MS && tasksDoneMs <= nowMs;
  }

  /** Asks for an entry that has other routine input. */
  void expectInput(long nowMs) {
    dueBy(nowMs + LINGER_MS);
  }

  void dueBy(long timeMs) {
    inputDueMs = Math.min(inputDueMs, timeMs);
  }

  /**
   * Holds Unknowns back while an overloaded cluster gets its markers late, and limits the time
   * spent on them while the fleet calls in after an outage, which matters only where windows are
   * short. Call it before the time is proposed.
   */
  void noteLateness(long nowMs) {
    lateMarkers.look(
        mission(), state.latestDecider()::sealedThroughMs, state.isNodeBehind(), nowMs);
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

    // A clock that is unconfirmed, or steps back, must not hold a report.
    boolean useless = nowMs == 0 || inputDueMs > nowMs + LINGER_MS;
    return useless && inputDueMs != NEVER ? 0 : Math.min(inputDueMs, tasksDueMs(nowMs));
  }

  /** The work is in the units of {@link Decider#doTasks}; an item of a report counts as one. */
  Slice take(long nowMs, long quickestCommitNanos) {
    long items = state.pace().items(quickestCommitNanos);
    long waitedItems = waitingItems();
    Report urgent = joined(ahead.take(items));
    // A report's acknowledgement gives its stripe room for more urgent facts, so none may be left.
    long room = Math.max(1, items - (waitedItems - waitingItems()));
    List<ReportSequencer.Waiting> taken =
        ahead.isEmpty() ? takeReports(room, quickestCommitNanos) : List.of();
    List<Import> imported = takeImports(items, waitedItems - waitingItems());
    inputDueMs = waitingItems() == 0 ? NEVER : 0;
    long workUnits = 0;
    boolean onlyJudges = false;
    if (nowMs >= tasksDueMs(nowMs)) {
      long units = state.pace().units(quickestCommitNanos);
      long left = units - units * (waitedItems - waitingItems()) / items;
      boolean judges = state.latestDecider().hasPlacesToJudge();
      workUnits = judges ? units : Math.max(units / LEAST_TASKS_DIVISOR, left);
      onlyJudges = hasBacklog(nowMs) && nowMs < tasksDoneMs + BACKLOG_TASKS_EVERY_MS;
      tasksDoneMs = onlyJudges ? tasksDoneMs : nowMs;
    }

    boolean announces =
        !lateMarkers.holdsUnknowns(nowMs)
            && (nowMs >= callingUntilMs || state.pace().announcingNanos() < allowanceEndNanos);
    TaskScope scope = new TaskScope(nowMs >= markersEndMs(nowMs), announces && !onlyJudges);
    return new Slice(urgent, taken, imported, workUnits, scope);
  }

  /**
   * The stripes and other regions have equal shares, so that neither's backlog starves the other. A
   * part may be far larger than a slice, so the slices after it make up for that.
   */
  private List<Import> takeImports(long items, long ofStripes) {
    importedBeyondShare = hasReports() ? Math.max(0, importedBeyondShare - ofStripes) : 0;
    if (importedBeyondShare > 0) {
      return List.of();
    }
    long waitedItems = waitingItems();
    List<Import> imported = importsAhead.take(items);
    imported.addAll(imports.take(Math.max(1, items - (waitedItems - waitingItems()))));
    importedBeyondShare = waitedItems - waitingItems();
    return imported;
  }

  private List<ReportSequencer.Waiting> takeReports(long room, long quickestCommitNanos) {
    List<ReportSequencer.Waiting> taken = new ArrayList<>();
    long leastItems = reports.items() - room;
    long doubtsLeft = state.pace().doubts(quickestCommitNanos);
    int bytes = 0;
    while (!reports.isEmpty()
        && reports.items() > leastItems
        && bytes < ENTRY_BYTES
        && doubtsLeft > 0) {
      taken.add(reports.remove());
      bytes += taken.getLast().bytes();
      doubtsLeft -= taken.getLast().report().report().doubts().size();
    }
    return taken;
  }

  private static Report joined(List<Report> urgent) {
    List<Fact> facts = new ArrayList<>();
    List<Breach> breaches = new ArrayList<>();
    for (Report one : urgent) {
      facts.addAll(one.facts());
      breaches.addAll(one.breaches());
    }
    return new Report(facts, List.of(), breaches, List.of());
  }

  private long tasksDueMs(long nowMs) {
    Decider decider = state.latestDecider();
    if (!decider.hasTasks(TaskScope.ALL)) {
      return NEVER;
    }
    long heldUntilMs = tasksDoneMs + BACKLOG_TASKS_EVERY_MS;
    if (hasBacklog(nowMs) && nowMs < heldUntilMs && !decider.hasPlacesToJudge()) {
      return heldUntilMs;
    }
    long markersEndMs = markersEndMs(nowMs);
    return nowMs < markersEndMs && decider.hasTasks(BUT_LATEST)
        ? windowStartMs(nowMs) + QUIET_MS
        : markersEndMs;
  }

  private long markersEndMs(long nowMs) {
    long startMs = windowStartMs(nowMs);
    long windowMs = mission().windowMs();
    long lastSentMs =
        Timings.MARKER_LEAST_DELAY_MS + Timings.markerSpreadMs(mission().agents().size(), windowMs);
    long latestMs = startMs + Math.min(lastSentMs + MARKER_GAP_MS, windowMs / 2);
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
