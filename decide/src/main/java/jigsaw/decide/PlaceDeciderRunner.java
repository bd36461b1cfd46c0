package jigsaw.decide;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.archive.Archive;
import jigsaw.decide.archive.ArchiveRead;
import jigsaw.decide.archive.MemoryArchive;
import jigsaw.decide.coverage.Offenders;
import jigsaw.decide.coverage.WindowProgress;
import jigsaw.decide.settle.PlaceDecider;
import jigsaw.decide.settle.PlaceDeciders;
import jigsaw.decide.settle.Shortfalls;

/** Has one place decider at a time decide, and notes what each then waits for. */
final class PlaceDeciderRunner {
  private final PlaceDeciders placeDeciders;
  private final Offenders offenders;
  private final WorkQueue workQueue;
  private final Archive archive;
  private final Supplier<LaterOrders> laterOrders;
  private final BitSet foreseen = new BitSet();
  private final BitSet pendingRequest = new BitSet();

  /** The place deciders that wait for an archive read, longest first. The order decides nothing. */
  private final Set<Integer> readingBack = new LinkedHashSet<>();

  PlaceDeciderRunner(
      PlaceDeciders placeDeciders,
      Offenders offenders,
      WorkQueue workQueue,
      Archive archive,
      Supplier<LaterOrders> laterOrders) {
    this.laterOrders = laterOrders;
    this.placeDeciders = placeDeciders;
    this.offenders = offenders;
    this.workQueue = workQueue;
    this.archive = archive;
  }

  /** Decides for one place, does those tasks, and returns their cost. */
  int attend(
      int i, int tasks, TaskScope scope, WindowProgress now, long keptFrom, List<Verdict> records) {

    PlaceDecider placeDecider = placeDeciders.toChange(i);
    if (tasks == WorkQueue.JUDGE
        && !placeDeciders.touched().get(i)
        && placeDecider.staysUnbroken(now.before(placeDeciders.fenceWindow()).foreseen())) {
      // Nearly every place ends here when the next window comes into view.
      return WorkCost.FOR_A_LOOK;
    }
    int earlier = records.size();
    placeDecider.decide(
        now.before(placeDeciders.fenceWindow()),
        (tasks & WorkQueue.SETTLE) != 0,
        offenders,
        records);
    if ((tasks & WorkQueue.ANNOUNCE) != 0) {
      if (scope.announces()) {
        placeDecider.announce(now, records);
      }
      placeDecider.passed(keptFrom);
    }
    finish(i, now, records);
    return WorkCost.spentOn(records.subList(earlier, records.size()));
  }

  /** Has every place settle anew the windows for which a lost agent's evidence has been found. */
  void reviewAll(WindowProgress now, List<Verdict> records) {
    placeDeciders.finishSaving();
    for (int i = 0; i < placeDeciders.all().size(); i++) {
      placeDeciders.get(i).review(records);
      finish(i, now, records);
    }
    workQueue.addToShortfalls();
  }

  void finish(int i, WindowProgress now, List<Verdict> records) {
    PlaceDecider placeDecider = placeDeciders.get(i);
    WindowProgress fenced = now.before(placeDeciders.fenceWindow());
    placeDecider.tidy(fenced);
    for (ArchiveRead archiveRead = placeDecider.archiveRead();
        archive instanceof MemoryArchive memory && archiveRead != null;
        archiveRead = placeDecider.archiveRead()) {
      archiveRead
          .read(memory::read, List::of)
          .forEach(part -> placeDecider.accept(part, laterOrders.get()));
      placeDecider.decide(fenced, false, offenders, records);
      placeDecider.tidy(fenced);
    }
    index(i, now);
  }

  /** See {@link Decider#adopt}. */
  void adopt(Verdict record, WindowProgress now) {
    int i = placeDeciders.numberOf(record.rule(), record.place());
    placeDeciders.touch(i).adopt(record);
    if (record.settled()) {
      workQueue.add(i, WorkQueue.SETTLE);
    }
    index(i, now);
  }

  /** Takes back the Violations that were proved ahead of a window, which will not be given. */
  void forgetForeseen(long window) {
    foreseen.stream().forEach(i -> placeDeciders.touch(i).retractFrom(window));
    foreseen.clear();
  }

  void index(int i, WindowProgress now) {
    PlaceDecider placeDecider = placeDeciders.get(i);
    pendingRequest.set(i, !placeDecider.findings().pendingRequests().isEmpty());
    if (placeDecider.archiveRead() != null) {
      readingBack.add(i);
    } else if (!readingBack.isEmpty()) {
      readingBack.remove(i);
    }
    foreseen.set(i, placeDecider.brokenFrom(now.begun()));
    workQueue.setProgress(i, placeDecider.settledTo(), placeDecider.blockingSquad());
    Shortfalls shortfalls = placeDecider.shortfalls();
    if (shortfalls != null) {
      workQueue.setAwaited(i, shortfalls.awaitedSquads());
    }
    workQueue.setBroken(i, placeDecider.brokenFrom(placeDecider.settledTo()));
  }

  boolean hasArchiveReads() {
    return !readingBack.isEmpty();
  }

  /** What places wait to have read from the archive, longest first. */
  Stream<ArchiveRead> archiveReads() {
    return readingBack.stream().flatMap(i -> Stream.ofNullable(placeDeciders.get(i).archiveRead()));
  }

  /** The event requests that no response has yet settled. */
  List<EventRequest> eventRequests() {
    List<EventRequest> eventRequests = new ArrayList<>();
    for (int i = pendingRequest.nextSetBit(0); i >= 0; i = pendingRequest.nextSetBit(i + 1)) {
      placeDeciders
          .get(i)
          .findings()
          .pendingRequests()
          .forEach(open -> eventRequests.add(open.eventRequest()));
    }
    return eventRequests;
  }

  List<EventRequest> eventRequestsInTurn(long turn) {
    List<EventRequest> eventRequests = new ArrayList<>();
    for (int i = pendingRequest.nextSetBit(0); i >= 0; i = pendingRequest.nextSetBit(i + 1)) {
      placeDeciders
          .get(i)
          .findings()
          .pendingRequestsInTurn(turn)
          .forEach(open -> eventRequests.add(open.eventRequest()));
    }
    return eventRequests;
  }

  /** The archive read has been answered, or the place decider will ask again. */
  void readBack(int i) {
    readingBack.remove(i);
  }

  boolean hasForeseen() {
    return !foreseen.isEmpty();
  }

  /** Adds the Violations that were proved ahead of a window that begins. */
  void begin(long window, List<Verdict> records) {
    foreseen.stream().forEach(i -> placeDeciders.get(i).begin(window, records));
    foreseen.clear();
  }
}
