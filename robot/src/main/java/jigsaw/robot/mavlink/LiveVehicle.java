package jigsaw.robot.mavlink;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.text.Unicode;
import jigsaw.robot.mavlink.packet.DatedFrame;
import jigsaw.robot.mavlink.packet.Frame;
import jigsaw.robot.mavlink.packet.Question;
import jigsaw.robot.mavlink.packet.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * One system as it is heard. It gives its events in time order, once none should come before them.
 */
public final class LiveVehicle {
  /** How late a camera may report a picture, and not make it a late record. */
  static final long CAPTURE_DELAY_MS = 3500;

  /**
   * A link that has stalled may still deliver all. After this long, it is taken to have lost some.
   */
  static final long MAX_STALL_MS = 10_000;

  private static final long REORDER_MS = 200;
  private static final long SETTLE_MS = 1000;
  private static final long STEP_MS = 100;

  /**
   * What the vehicle collects.
   *
   * @param kind what a capture collects
   * @param carried the kinds that the roster gives it. With none, no lost packet hides a capture
   * @param named none if nobody has named its cameras
   */
  public record Cameras(String kind, Set<String> carried, Set<Camera> named) {
    /** The robot's clock may be wrong, so a kind that a change takes away counts a while longer. */
    private static final long LINGER_MS = 60_000;

    /** With the kinds of each of the agent's rows that is in force now, or will be. */
    public static Cameras of(
        String kind, Mission mission, int agent, long nowMs, Set<Camera> named) {
      Set<String> carried = new HashSet<>(mission.agents().get(agent).kinds());
      mission.service(agent).earlierRows().stream()
          .filter(row -> row.untilMs() > nowMs - LINGER_MS)
          .forEach(row -> carried.addAll(row.spec().kinds()));
      return new Cameras(kind, carried, named);
    }

    /**
     * What the vehicle vouches for. The agent doubts emission and any other kind that the roster
     * allows, however late it hears of it.
     */
    public Concerns reported() {
      return named.isEmpty() ? Concerns.POSITION : Concerns.POSITION.and(Concerns.collect(kind));
    }

    /** The kinds of which no message need tell. An unnamed camera may have a dead link. */
    public List<String> unreported() {
      return carried.stream()
          .filter(each -> named.isEmpty() || !Unicode.contains(List.of(kind), each))
          .sorted()
          .toList();
    }
  }

  private final Timeline timeline;
  private final CameraStates states;
  private final Vehicle vehicle;
  private Cameras cameras;
  private @Nullable CaptureWatch watch;
  private long latestMs = Long.MIN_VALUE;
  private long latestTakenMs;

  /** {@code statedDelayMs} is the link's, if it is not to be measured. */
  public LiveVehicle(Cameras cameras, OptionalLong statedDelayMs, long nowMs) {
    this.cameras = cameras;
    timeline = new Timeline(SETTLE_MS, statedDelayMs);
    states = new CameraStates(cameras.named(), true, Concerns.collect(cameras.kind()));
    vehicle = new Vehicle(cameras.kind(), nowMs, states);
  }

  /** How far the clock by which frames arrive is ahead of UTC, if that is known. */
  public void setClockError(OptionalLong aheadMs) {
    vehicle.setClockError(aheadMs);
  }

  /** From now on, nothing has a time unless the vehicle shows that it sends it now. */
  public void requireFreshness() {
    vehicle.requireFreshness();
  }

  public void hear(Frame frame, long nowMs) {
    timeline.hear(frame, nowMs);
  }

  /** The events that may be recorded now. Call it often, also while nothing is heard. */
  public List<Event> release(long nowMs) {
    timeline.take(nowMs).forEach(dated -> take(dated, nowMs));
    if (watch == null) {
      return List.of();
    }
    long quietMs = nowMs - latestTakenMs;
    if (quietMs > RecentTrack.MAX_STEP_MS) {
      vehicle.stopWaiting().forEach(watch::hold);
    }
    long vehicleNowMs = latestMs + quietMs;
    long horizonMs = vehicleNowMs - (watch.isWatching() ? CAPTURE_DELAY_MS : REORDER_MS);
    long stepMs = quietMs > MAX_STALL_MS ? CaptureWatch.MAX_HOLD_MS : STEP_MS;
    long limitMs = Math.min(vehicle.awaitedMs(), watch.isWatching() ? Long.MAX_VALUE : latestMs);
    if (quietMs > MAX_STALL_MS) {
      vehicle.giveUp().forEach(watch::hold);
    } else if (watch.isWatching()) {
      limitMs = Math.min(limitMs, vehicle.unsettledMs());
    }
    return watch.release(
        quietMs > MAX_STALL_MS ? vehicleNowMs : latestMs,
        Math.min(Math.floorDiv(horizonMs, stepMs) * stepMs, limitMs));
  }

  /** The roster has given it other kinds. */
  public void carry(Cameras changed) {
    cameras = changed;
    if (watch != null) {
      watch.doubtAlways(
          cameras.unreported().stream().map(Concerns::collect).reduce(Concerns::and).orElse(null));
    }
  }

  /** When its first packet was sent. Call it once it has given an event. */
  public long firstSentMs() {
    return Objects.requireNonNull(watch).startedMs();
  }

  /** What to ask it each second. */
  public List<Question> questions(long nowMs) {
    return vehicle.questions(nowMs);
  }

  /** Each doubt that will last until its operator acts, and what to do. */
  public List<String> advice() {
    return Stream.concat(vehicle.advice().stream(), states.advice().stream()).toList();
  }

  /** All that is still held when the feed ends. */
  public List<Event> finish(long nowMs) {
    timeline.finish().forEach(dated -> take(dated, nowMs));
    if (watch == null) {
      return List.of();
    }
    vehicle.stopWaiting().forEach(watch::hold);
    return watch.finish(latestMs);
  }

  /** The same when the agent stops listening to a vehicle that goes on. */
  public List<Event> abandon(long nowMs) {
    timeline.takeLast(nowMs).forEach(dated -> take(dated, nowMs));
    if (watch == null) {
      return List.of();
    }
    vehicle.stopWaiting().forEach(watch::hold);
    return watch.abandon(latestMs);
  }

  private void take(DatedFrame dated, long nowMs) {
    if (watch == null) {
      Set<Integer> components =
          cameras.named().stream().map(Camera::component).collect(Collectors.toSet());
      watch = new CaptureWatch(components, false, dated.timeMs());
      carry(cameras);
    }
    latestMs = Math.max(latestMs, dated.timeMs());
    latestTakenMs = nowMs;
    watch.hear(dated);
    vehicle.eventsOf(dated).forEach(watch::hold);
  }
}
