package jigsaw.robot.mavlink;

import java.util.List;
import java.util.Set;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Unicode;
import org.jspecify.annotations.Nullable;

/** One system as it is heard. It gives its events in time order, once none can come before them. */
public final class LiveVehicle {
  /** How late a camera may report a picture, and have it count where and when it was taken. */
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
   * @param components those that report captures, or none to watch each one that could
   */
  public record Cameras(String kind, Set<String> carried, Set<Integer> components) {
    /** The kinds of which no message would tell. */
    public List<String> unreported() {
      return carried.stream()
          .filter(each -> !Unicode.contains(List.of(kind), each))
          .sorted()
          .toList();
    }
  }

  private final Timeline timeline = new Timeline(SETTLE_MS);
  private final Vehicle vehicle;
  private final Cameras cameras;
  private @Nullable CaptureWatch watch;
  private long latestMs = Long.MIN_VALUE;
  private long latestTakenMs;

  public LiveVehicle(Cameras cameras, long nowMs) {
    this.cameras = cameras;
    vehicle = new Vehicle(cameras.kind(), nowMs);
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
    long limitMs =
        watch.isWatching() ? vehicle.awaitedMs() : Math.min(latestMs, vehicle.awaitedMs());
    return watch.release(
        quietMs > MAX_STALL_MS ? vehicleNowMs : latestMs,
        Math.min(Math.floorDiv(horizonMs, stepMs) * stepMs, limitMs));
  }

  /** Whether it has been heard for so long that its camera should have been, and that was not. */
  public boolean lacksCamera() {
    return watch != null && watch.lacksCamera();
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

  private void take(DatedFrame dated, long nowMs) {
    if (watch == null) {
      watch = newWatch(dated.timeMs());
    }
    latestMs = Math.max(latestMs, dated.timeMs());
    latestTakenMs = nowMs;
    watch.hear(dated.frame(), dated.timeMs());
    vehicle.eventsOf(dated).forEach(watch::hold);
  }

  private CaptureWatch newWatch(long startMs) {
    boolean collects = !cameras.carried().isEmpty();
    CaptureWatch made = new CaptureWatch(cameras.components(), collects, startMs);
    if (collects && cameras.components().isEmpty()) {
      made.expectACamera();
    }
    cameras.unreported().stream()
        .map(Concerns::collect)
        .reduce(Concerns::and)
        .ifPresent(made::doubtAlways);
    return made;
  }
}
