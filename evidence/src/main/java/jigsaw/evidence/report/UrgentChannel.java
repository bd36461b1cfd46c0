package jigsaw.evidence.report;

import java.util.ArrayDeque;
import java.util.Deque;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;

/**
 * The facts and breaches that may prove a Violation, on their way past a stream's reports. The
 * stream brings each of them again, so they need no order and losing one costs only time.
 *
 * <p>Nobody acknowledges them. The leader commits them before any report that comes later, so the
 * acknowledgement of such a report frees their room.
 *
 * <p>A returning fleet brings urgent facts by the thousand, also of the present window. So half of
 * the room is kept for the facts of the present moment. The others go newest window first.
 */
final class UrgentChannel {
  /** So that the leader reads and weighs one in a moment. */
  static final int MESSAGE_ITEMS = 128;

  /** The room, in items, however little credit the shard gives. */
  private static final int LEAST_ROOM = 512;

  private record Sent(long beforeReport, Report report) {}

  private final WindowRanks windows;
  private final ReportOutbox present = new ReportOutbox();
  private final WindowedOutbox earlier;
  private final Deque<Sent> unconfirmed = new ArrayDeque<>();
  private int unconfirmedItems;
  private int room = LEAST_ROOM;

  UrgentChannel(WindowRanks windows) {
    this.windows = windows;
    earlier = new WindowedOutbox(windows);
  }

  void add(Fact fact) {
    if (windows.isOfPresentMoment(fact)) {
      present.fact(fact);
    } else {
      earlier.add(fact);
    }
  }

  void add(Breach breach) {
    present.breach(breach);
  }

  void addAll(Report report) {
    report.facts().forEach(this::add);
    report.breaches().forEach(this::add);
  }

  int waitingItems() {
    return present.size() + earlier.size();
  }

  int unconfirmedMessages() {
    return unconfirmed.size();
  }

  boolean hasDue() {
    return present.isEmpty() ? !isShortOfRoom() && !earlier.isEmpty() : unconfirmedItems < room;
  }

  boolean isShortOfRoom() {
    return unconfirmedItems >= room / 2;
  }

  /** Removes up to so many items. Call it only while something {@linkplain #hasDue is due}. */
  Report take(int mostItems) {
    if (present.size() > room) {
      // They come faster than they leave, and the oldest must not hold up the newest.
      present.drainFacts(Math.max(0, present.size() - room / 2), earlier::add);
    }
    return present.isEmpty() ? earlier.take(mostItems) : present.take(mostItems);
  }

  /** {@code nextReport} is the number that the stream's next report will have. */
  void onSent(Report report, long nextReport) {
    unconfirmed.add(new Sent(nextReport, report));
    unconfirmedItems += report.weight();
  }

  /** Whether something has been sent, and no report is on its way that would confirm any of it. */
  boolean awaitsReport(long nextReport) {
    return !unconfirmed.isEmpty() && unconfirmed.getFirst().beforeReport == nextReport;
  }

  void onCommitted(long throughReport, int credit) {
    room = Math.max(LEAST_ROOM, credit);
    while (!unconfirmed.isEmpty() && unconfirmed.getFirst().beforeReport <= throughReport) {
      unconfirmedItems -= unconfirmed.remove().report.weight();
    }
  }

  /** What may have been lost waits again. It merges there, so it leaves in few messages. */
  void takeBackUnconfirmed() {
    unconfirmed.forEach(sent -> addAll(sent.report));
    unconfirmed.clear();
    unconfirmedItems = 0;
  }

  void dropWaiting() {
    present.take(present.size());
    earlier.clear();
  }
}
