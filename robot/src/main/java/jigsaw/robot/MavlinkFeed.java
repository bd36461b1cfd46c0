package jigsaw.robot;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import jigsaw.agent.NotRecordedException;
import jigsaw.core.log.Event;
import jigsaw.files.Problem;
import jigsaw.robot.mavlink.CaptureWatch;
import jigsaw.robot.mavlink.Frame;
import jigsaw.robot.mavlink.Tlog;
import jigsaw.robot.mavlink.Vehicle;
import org.jspecify.annotations.Nullable;

/**
 * Records one vehicle's MAVLink messages as they arrive. Only events vouch for the feed, so the
 * agent library records a silence as blind even while heartbeats go on.
 */
public final class MavlinkFeed {
  /** Follow the first system that gives an event. */
  public static final int ANY_SYSTEM = 0;

  private static final int MAX_DATAGRAM_BYTES = 65_535;

  private static final int TICK_MS = 100;

  /**
   * What the vehicle collects.
   *
   * @param watched whether a lost packet could hide a capture: not if the roster gives it no kinds
   * @param components those that report captures, or none to watch each one that could
   */
  public record Cameras(String kind, boolean watched, Set<Integer> components) {}

  private final Consumer<Event> recorder;
  private final Cameras cameras;
  private final Consumer<String> notes;
  private final Map<Integer, Vehicle> vehicles = new HashMap<>();
  private final Set<Integer> ignored = new HashSet<>();
  private @Nullable CaptureWatch watch;
  private int system;
  private long recorded;
  private long refused;

  public MavlinkFeed(
      Consumer<Event> recorder, int system, Cameras cameras, Consumer<String> notes) {
    this.recorder = recorder;
    this.system = system;
    this.cameras = cameras;
    this.notes = notes;
  }

  /** Listens until the thread is interrupted. It sends nothing. */
  public void listen(InetSocketAddress address) throws IOException {
    try (DatagramChannel channel = DatagramChannel.open().bind(address)) {
      notes.accept("Listening for MAVLink on UDP " + channel.getLocalAddress());
      channel.socket().setSoTimeout(TICK_MS);
      byte[] bytes = new byte[MAX_DATAGRAM_BYTES];
      while (true) {
        try {
          DatagramPacket datagram = new DatagramPacket(bytes, bytes.length);
          channel.socket().receive(datagram);
          Frame.allIn(Arrays.copyOf(bytes, datagram.getLength())).forEach(this::take);
        } catch (SocketTimeoutException _) {
          release();
        }
      }
    }
  }

  /** Plays a log from now on, at a multiple of its own pace. */
  public void play(Path file, double speed) throws IOException, InterruptedException {
    try (Tlog log = new Tlog(file, (Problem note) -> notes.accept(note.toString()))) {
      Tlog.Entry entry = log.next();
      long firstMs = entry == null ? 0 : entry.timeMs();
      long startNanos = System.nanoTime();
      for (; entry != null; entry = log.next()) {
        long dueNanos = (long) ((entry.timeMs() - firstMs) * 1e6 / speed);
        for (long leftNanos;
            (leftNanos = dueNanos - (System.nanoTime() - startNanos)) > 0;
            release()) {
          Thread.sleep(Duration.ofNanos(Math.min(leftNanos, TICK_MS * 1_000_000L)));
        }
        take(entry.frame());
      }
    }
    if (watch != null) {
      watch.finish(InstantSource.system().millis()).forEach(this::record);
    }
    notes.accept(recorded + " events recorded, " + refused + " refused.");
  }

  private void take(Frame frame) {
    long nowMs = InstantSource.system().millis();
    List<Event> events =
        vehicles
            .computeIfAbsent(frame.system(), _ -> new Vehicle(cameras.kind()))
            .eventsOf(frame, nowMs);
    if (system == ANY_SYSTEM && !events.isEmpty()) {
      system = frame.system();
      notes.accept("Following MAVLink system " + system);
    }
    if (frame.system() != system) {
      if (!events.isEmpty() && ignored.add(frame.system())) {
        notes.accept("Ignoring MAVLink system " + frame.system() + "; --system chooses one");
      }
    } else if (cameras.watched()) {
      if (watch == null) {
        watch = new CaptureWatch(cameras.components(), nowMs);
      }
      watch.hear(frame, nowMs, events);
    } else {
      events.forEach(this::record);
    }
    release();
  }

  private void release() {
    if (watch != null) {
      watch.release(InstantSource.system().millis()).forEach(this::record);
    }
  }

  private void record(Event event) {
    try {
      recorder.accept(event);
      recorded++;
    } catch (NotRecordedException _) {
      // The library reports the cause, and records the span as blind.
      refused++;
    }
  }
}
