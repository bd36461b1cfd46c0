package jigsaw.evidence.report;

import java.util.ArrayDeque;
import java.util.Deque;
import jigsaw.core.report.Report;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.StripeContext;

/**
 * The facts and breaches that may prove a Violation, on their way past a stream's reports. The
 * stream brings each of them again, so they need no order and losing one costs only time.
 *
 * <p>Nobody acknowledges them. The leader commits them before any report that comes later, so the
 * acknowledgement of such a report frees their room.
 */
final class UrgentChannel {
  /** The room, in items, however little credit the shard gives. */
  private static final int LEAST_ROOM = 1024;

  /** So that the leader reads and weighs one in a moment. */
  static final int MESSAGE_ITEMS = 256;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Sent(long beforeReport, int items, byte[] message) {}

  final WindowedOutbox waiting;

  private final StripeContext stripe;
  private final WindowRanks windows;
  private final LeaderRoute route;
  private final Deque<Sent> unconfirmed = new ArrayDeque<>();
  private int unconfirmedItems;
  private int room = LEAST_ROOM;

  UrgentChannel(StripeContext stripe, WindowRanks windows, LeaderRoute route) {
    this.stripe = stripe;
    this.windows = windows;
    this.route = route;
    waiting = new WindowedOutbox(windows);
  }

  /** Half of the room is kept for the live windows. */
  boolean hasDue() {
    return isShortOfRoom()
        ? unconfirmedItems < room && waiting.factsFrom(windows.firstLive()) > 0
        : !waiting.isEmpty();
  }

  /** Removes up to so many items. Call it only while something {@linkplain #hasDue is due}. */
  Report take(int mostItems) {
    return waiting.take(
        isShortOfRoom() ? Math.min(mostItems, waiting.factsFrom(windows.firstLive())) : mostItems);
  }

  /** {@code nextReport} is the number that the stream's next report will have. */
  void send(byte[] message, int items, long nextReport) {
    unconfirmed.add(new Sent(nextReport, items, message));
    unconfirmedItems += items;
    route.sendUrgent(route.leader(), message);
  }

  /** Whether something has been sent, and no report is on its way that would confirm any of it. */
  boolean awaitsReport(long nextReport) {
    return !unconfirmed.isEmpty() && unconfirmed.getFirst().beforeReport == nextReport;
  }

  boolean isShortOfRoom() {
    return unconfirmedItems >= room / 2;
  }

  void onCommitted(long throughReport, int credit) {
    room = Math.max(LEAST_ROOM, 2 * credit);
    while (!unconfirmed.isEmpty() && unconfirmed.getFirst().beforeReport <= throughReport) {
      unconfirmedItems -= unconfirmed.remove().items;
    }
  }

  /** Sends what may have been lost again, the latest first. */
  void resend() {
    for (Sent sent : unconfirmed.reversed()) {
      stripe.count(Counters.Name.RESENT_BYTES_TO_MISSION_TIER, sent.message.length);
      route.sendUrgent(route.leader(), sent.message);
    }
  }

  /** The stream numbers its reports from 1 again. */
  void onNewStream() {
    unconfirmed.clear();
    unconfirmedItems = 0;
  }
}
