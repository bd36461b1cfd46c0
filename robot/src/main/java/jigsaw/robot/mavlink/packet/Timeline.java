package jigsaw.robot.mavlink.packet;

import io.dronefleet.mavlink.common.GlobalPositionInt;
import io.dronefleet.mavlink.common.Timesync;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Dates one system's frames by its own clock, and leaves out repeats. A position states its time.
 * Any other frame was sent no later than the position that follows it, so it waits for that.
 */
public final class Timeline {
  /** Longer than the period of the slowest usual stream of positions. */
  private static final long POSITION_WAIT_MS = 1200;

  private final long settleMs;
  private final OptionalLong statedDelayMs;
  private final Repeats repeats = new Repeats();
  private final Map<Integer, BootClock> clocks = new HashMap<>();

  /** Each still has the time of its arrival. */
  private final Deque<DatedFrame> waiting = new ArrayDeque<>();

  private @Nullable BootClock latestClock;
  private long lastArrivalMs;
  private long lastSentMs = Long.MAX_VALUE;

  /**
   * @param settleMs for how long to watch a new clock before going by it, since its first packets
   *     may be late ones
   * @param statedDelayMs the link's, if it is not to be measured
   */
  public Timeline(long settleMs, OptionalLong statedDelayMs) {
    this.statedDelayMs = statedDelayMs;
    this.settleMs = settleMs;
  }

  public void hear(Frame frame, long arrivalMs) {
    if (repeats.isRepeat(frame, arrivalMs)) {
      return;
    }
    BootClock own = clocks.get(frame.component());
    if (own != null) {
      own.follow(frame);
      if (frame.message() instanceof Timesync answer) {
        own.measure(answer, arrivalMs);
      }
    }
    BootClock.Reading reading = null;
    if (frame.message() instanceof GlobalPositionInt at) {
      reading = own == null ? BootClock.Reading.FRESH : own.read(at, arrivalMs);
      own =
          clocks.computeIfAbsent(
              frame.component(),
              _ -> new BootClock(at, frame.sequence(), arrivalMs, statedDelayMs));
      latestClock = own;
    }
    BootClock clock = own != null ? own : latestClock;
    waiting.add(
        new DatedFrame(
            frame,
            arrivalMs,
            arrivalMs,
            reading,
            clock == null ? null : clock.epoch(),
            own != null));
  }

  /** The frames that can be dated by now, in the order of their arrival. */
  public List<DatedFrame> take(long nowMs) {
    return takeByArrival(nowMs).stream().map(DatedFrame::lessDelay).toList();
  }

  private List<DatedFrame> takeByArrival(long nowMs) {
    List<DatedFrame> dated = new ArrayList<>();
    for (DatedFrame position = nextPosition(); position != null; position = nextPosition()) {
      long sentMs = position.timeMs();
      if (position.reading() == BootClock.Reading.FRESH
          && position.frame().message() instanceof GlobalPositionInt at) {
        BootClock.Epoch epoch = Objects.requireNonNull(position.epoch());
        if (!isSettled(epoch, nowMs)) {
          return dated;
        }
        sentMs = Math.min(sentMs, epoch.arrivalOf(at.timeBootMs()));
      }
      DatedFrame next;
      do {
        next = waiting.remove();
        if (next.epoch() == null) {
          // It came before the first position, whose clock can still date a picture that it tells
          // of.
          boolean own = next.frame().component() == position.frame().component();
          next =
              new DatedFrame(
                  next.frame(), next.timeMs(), next.timeMs(), null, position.epoch(), own);
        }
        long earliestMs = isNewPosition(next) ? sentMs : Math.min(lastSentMs, sentMs);
        dated.add(next.timeMs() > sentMs ? next.between(earliestMs, sentMs) : byArrival(next));
      } while (!isNewPosition(next));
      lastSentMs = sentMs;
      lastArrivalMs = position.timeMs();
    }
    while (!waiting.isEmpty() && waiting.element().timeMs() < nowMs - POSITION_WAIT_MS) {
      dated.add(byArrival(waiting.remove()));
    }
    return dated;
  }

  /** A frame that comes just behind a position which has waited may have waited as long. */
  private DatedFrame byArrival(DatedFrame frame) {
    long behindMs = frame.timeMs() - lastArrivalMs;
    boolean waited =
        !isNewPosition(frame) && lastSentMs < lastArrivalMs && behindMs <= POSITION_WAIT_MS;
    return waited ? frame.between(lastSentMs + behindMs, frame.timeMs()) : frame;
  }

  /** The same when no more will be heard. A clock that is not settled dates nothing. */
  public List<DatedFrame> takeLast(long nowMs) {
    return take(nowMs + POSITION_WAIT_MS + 1);
  }

  /** All that still waits when the feed ends. */
  public List<DatedFrame> finish() {
    return take(Long.MAX_VALUE);
  }

  /** A stalled link's packets come at once, so silence after them says nothing of their delay. */
  private boolean isSettled(BootClock.Epoch epoch, long nowMs) {
    return nowMs == Long.MAX_VALUE
        || waiting.stream()
            .filter(later -> later.timeMs() - settleMs >= epoch.startedMs)
            .anyMatch(
                later -> later.reading() != null || later.timeMs() < nowMs - POSITION_WAIT_MS);
  }

  private @Nullable DatedFrame nextPosition() {
    return waiting.stream().filter(Timeline::isNewPosition).findFirst().orElse(null);
  }

  private static boolean isNewPosition(DatedFrame frame) {
    return frame.reading() == BootClock.Reading.FRESH
        || frame.reading() == BootClock.Reading.UNTIMED;
  }
}
