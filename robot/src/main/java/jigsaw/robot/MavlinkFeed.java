package jigsaw.robot;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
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
import jigsaw.robot.mavlink.Frame;
import jigsaw.robot.mavlink.Tlog;
import jigsaw.robot.mavlink.Vehicle;

/**
 * Records one vehicle's MAVLink messages as they arrive. Only events vouch for the feed, so the
 * agent library records a silence as blind even while heartbeats go on.
 */
public final class MavlinkFeed {
  /** Follow the first system that gives an event. */
  public static final int ANY_SYSTEM = 0;

  private static final int MAX_DATAGRAM_BYTES = 65_535;

  private final Consumer<Event> recorder;
  private final String kind;
  private final Consumer<String> notes;
  private final Map<Integer, Vehicle> vehicles = new HashMap<>();
  private final Set<Integer> ignored = new HashSet<>();
  private int system;
  private long recorded;
  private long refused;

  public MavlinkFeed(Consumer<Event> recorder, int system, String kind, Consumer<String> notes) {
    this.recorder = recorder;
    this.system = system;
    this.kind = kind;
    this.notes = notes;
  }

  /** Listens until the thread is interrupted. It sends nothing. */
  public void listen(InetSocketAddress address) throws IOException {
    try (DatagramChannel channel = DatagramChannel.open().bind(address)) {
      notes.accept("Listening for MAVLink on UDP " + channel.getLocalAddress());
      ByteBuffer datagram = ByteBuffer.allocate(MAX_DATAGRAM_BYTES);
      while (true) {
        channel.receive(datagram.clear());
        Frame.allIn(Arrays.copyOf(datagram.array(), datagram.position())).forEach(this::take);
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
        Thread.sleep(Duration.ofNanos(dueNanos - (System.nanoTime() - startNanos)));
        take(entry.frame());
      }
    }
    notes.accept(recorded + " events recorded, " + refused + " refused.");
  }

  private void take(Frame frame) {
    List<Event> events =
        vehicles
            .computeIfAbsent(frame.system(), _ -> new Vehicle(kind))
            .eventsOf(frame, InstantSource.system().millis());
    if (events.isEmpty()) {
      return;
    }
    if (system == ANY_SYSTEM) {
      system = frame.system();
      notes.accept("Following MAVLink system " + system);
    }
    if (frame.system() == system) {
      events.forEach(this::record);
    } else if (ignored.add(frame.system())) {
      notes.accept("Ignoring MAVLink system " + frame.system() + "; --system chooses one");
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
