package jigsaw.robot;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import jigsaw.agent.Line;
import jigsaw.agent.NotRecordedException;
import jigsaw.agent.Receipt;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.files.text.FileProblem;
import jigsaw.robot.mavlink.LiveVehicle;
import jigsaw.robot.mavlink.Tlog;
import jigsaw.robot.mavlink.packet.Frame;
import jigsaw.robot.mavlink.packet.PacketStream;
import jigsaw.robot.mavlink.packet.Question;
import jigsaw.robot.mavlink.packet.Signing;
import jigsaw.robot.mavlink.packet.StatusRequests;
import jigsaw.robot.mavlink.packet.UnjudgedFrames;
import org.jspecify.annotations.Nullable;

/** Records one vehicle's MAVLink messages, each at the time that the vehicle gives it. */
public final class MavlinkFeed {
  /**
   * The vehicle to follow, and the way to it.
   *
   * @param delayMs the delay that the link always has, if it is not to be measured
   */
  public record Link(int system, Signing signing, OptionalLong delayMs) {
    public static Link to(int system) {
      return new Link(system, Signing.none(), OptionalLong.empty());
    }
  }

  /** By then a vehicle has answered all that it will. */
  private static final int ADVISE_AFTER_MS = 10_000;

  private static final int MAX_DATAGRAM_BYTES = 65_535;
  private static final int MAX_SENDERS = 64;
  private static final int TICK_MS = 100;
  private static final int ASK_EVERY_MS = 1000;

  private final Function<Line, Receipt> recorder;
  private final LongSupplier sleptMs;

  /** It counts sleeps, so one is a silence of the vehicle and moves no event that is held. */
  private final LongSupplier clock;

  private final Supplier<LiveVehicle.Cameras> cameras;
  private final Consumer<String> notes;
  private final Link link;
  private final Set<String> advised = new HashSet<>();
  private @Nullable LiveVehicle followed;
  private long firstHeardMs;
  private final Set<Integer> ignored = new HashSet<>();
  private List<String> toldInDoubt = List.of();
  private final StatusRequests requests;

  /** Where each component was last heard from. A camera may have a socket of its own. */
  private final Map<Integer, SocketAddress> addresses = new HashMap<>();

  private @Nullable SocketAddress vehicleAddress;
  private long askedMs = Long.MIN_VALUE;
  private Concerns reported = Concerns.ALL;
  private Supplier<OptionalLong> clockErrorMs = () -> OptionalLong.of(0);
  private LongConsumer relyOnOwnClock = _ -> {};
  private boolean mayBeReplayed;
  private @Nullable UnjudgedFrames unjudged;
  private boolean judgesByOwnClock;
  private boolean begun;
  private boolean ended;
  private long latestMs;
  private long recorded;
  private long refused;

  /** From the time by which frames arrive to that of {@link #clock}. */
  private LongUnaryOperator toClock = LongUnaryOperator.identity();

  /**
   * The first three are a {@link jigsaw.agent.RobotAgent}'s tellSteady, steadyMs and sleptMs. The
   * recorder gets events in order, but for late ones.
   */
  public MavlinkFeed(
      Function<Line, Receipt> recorder,
      LongSupplier steadyMs,
      LongSupplier sleptMs,
      Link link,
      Supplier<LiveVehicle.Cameras> cameras,
      Consumer<String> notes) {
    this.recorder = recorder;
    this.sleptMs = sleptMs;
    clock = () -> steadyMs.getAsLong() + sleptMs.getAsLong();
    this.link = link;
    requests = new StatusRequests(link.signing());
    this.cameras = cameras;
    this.notes = notes;
  }

  /**
   * Gives it the cluster's time, where that is known, since the robot's clock need not be UTC.
   *
   * @param relyOnOwnClock it calls this before it goes by the robot's clock instead, with the error
   *     beyond which a recording could pass for the present
   */
  public synchronized void takeUtcFrom(
      Supplier<OptionalLong> clusterMs, LongConsumer relyOnOwnClock) {
    this.relyOnOwnClock = relyOnOwnClock;
    clockErrorMs = () -> clusterMs.get().stream().map(utcMs -> clock.getAsLong() - utcMs).findAny();
  }

  /** Listens until the thread is interrupted. It sends only {@link StatusRequests}. */
  public void listen(InetSocketAddress address) throws IOException {
    // A recording cannot answer the questions that measure a delay.
    if (link.signing().hasKey() && link.delayMs().isPresent()) {
      expectReplays();
    }
    try (DatagramChannel channel = DatagramChannel.open().bind(address)) {
      notes.accept("Listening for MAVLink on UDP " + channel.getLocalAddress());
      channel.socket().setSoTimeout(TICK_MS);
      byte[] bytes = new byte[MAX_DATAGRAM_BYTES];
      LinkedHashMap<SocketAddress, PacketStream> streams =
          new LinkedHashMap<>(MAX_SENDERS, 1, true);
      while (true) {
        try {
          DatagramPacket datagram = new DatagramPacket(bytes, bytes.length);
          channel.socket().receive(datagram);
          streams
              .computeIfAbsent(datagram.getSocketAddress(), _ -> new PacketStream(link.signing()))
              .take(bytes, datagram.getLength())
              .forEach(
                  frame -> {
                    take(frame, clock.getAsLong());
                    noteAddress(frame, datagram.getSocketAddress());
                  });
          if (streams.size() > MAX_SENDERS) {
            streams.pollFirstEntry();
          }
        } catch (SocketTimeoutException _) {
          // Held events come due in a silence too.
        }
        release(clock.getAsLong());
        ask(channel, clock.getAsLong());
      }
    }
  }

  synchronized void expectReplays() {
    mayBeReplayed = true;
    unjudged = new UnjudgedFrames(link.delayMs().orElseThrow());
  }

  private void takeUnjudged() {
    UnjudgedFrames held = unjudged;
    unjudged = null;
    if (held != null) {
      held.forEach(
          (frame, arrivalMs) -> {
            release(arrivalMs);
            take(frame, arrivalMs);
          });
    }
  }

  private void noteAddress(Frame frame, SocketAddress from) {
    if (frame.system() == link.system()) {
      addresses.put(frame.component(), from);
      // An autopilot passes on the questions for a camera that has not been heard.
      vehicleAddress = addresses.getOrDefault(Frame.AUTOPILOT, from);
    }
  }

  private void ask(DatagramChannel channel, long nowMs) {
    if (vehicleAddress == null) {
      return;
    }
    for (Question question : questionsDue(nowMs)) {
      try {
        channel.send(
            ByteBuffer.wrap(requests.of(link.system(), question)),
            addresses.getOrDefault(question.component(), vehicleAddress));
      } catch (IOException _) {
        // The doubt goes on, and so does the asking.
      }
    }
  }

  synchronized List<Question> questionsDue(long nowMs) {
    // Once it has been stopped, the agent that knows the time may be closed.
    if (ended || followed == null || askedMs > nowMs - ASK_EVERY_MS) {
      return List.of();
    }
    askedMs = nowMs;
    followed.setClockError(clockErrorMs.get());
    if (nowMs - firstHeardMs >= ADVISE_AFTER_MS) {
      followed.advice().stream()
          .filter(advised::add)
          .forEach(line -> notes.accept("MAVLink system " + link.system() + ": " + line));
    }
    return followed.questions(nowMs);
  }

  /** Plays a log from now on, at a multiple of its own pace. */
  public void play(Path file, double speed) throws IOException, InterruptedException {
    try (Tlog log =
        new Tlog(file, link.signing(), (FileProblem note) -> notes.accept(note.toString()))) {
      Tlog.Entry entry = log.next();
      long firstMs = entry == null ? 0 : entry.timeMs();
      long startMs = clock.getAsLong();
      toClock = logMs -> startMs + (long) ((logMs - firstMs) / speed);
      long logMs = firstMs;
      for (; entry != null; entry = log.next()) {
        while (logMs < entry.timeMs()) {
          release(logMs);
          logMs = Math.min(entry.timeMs(), logMs + TICK_MS);
          Thread.sleep(Math.max(0, toClock.applyAsLong(logMs) - clock.getAsLong()));
        }
        take(entry.frame(), logMs);
      }
      end(LiveVehicle::finish, logMs);
    }
    notes.accept(recorded + " events recorded, " + refused + " refused.");
  }

  /** Records what is held back, and nothing more after that. Any thread may call it. */
  public synchronized void stop() {
    takeUnjudged();
    end(LiveVehicle::abandon, latestMs);
  }

  private synchronized void end(BiFunction<LiveVehicle, Long, List<Event>> rest, long nowMs) {
    if (followed != null && !ended) {
      record(followed, rest.apply(followed, nowMs));
    }
    ended = true;
  }

  long nowMs() {
    return clock.getAsLong();
  }

  synchronized void take(Frame frame, long nowMs) {
    if (ended) {
      return;
    }
    latestMs = nowMs;
    if (frame.system() == link.system() && unjudged != null) {
      unjudged.add(frame, nowMs);
    } else if (frame.system() == link.system()) {
      if (followed == null) {
        followed = new LiveVehicle(cameras.get(), link.delayMs(), nowMs);
        firstHeardMs = nowMs;
        if (mayBeReplayed) {
          followed.requireFreshness();
          OptionalLong errorMs = clockErrorMs.get();
          followed.setClockError(errorMs);
          judgesByOwnClock = errorMs.isEmpty();
          if (judgesByOwnClock) {
            relyOnOwnClock.accept(UnjudgedFrames.MOST_CLOCK_ERROR_MS);
          }
        }
      }
      followed.hear(frame, nowMs);
    } else if (frame.isOfVehicle() && ignored.add(frame.system())) {
      notes.accept("Ignoring MAVLink system " + frame.system() + "; --system is " + link.system());
    }
  }

  synchronized void release(long nowMs) {
    if (unjudged != null && (!unjudged.awaitClustersTime() || clockErrorMs.get().isPresent())) {
      takeUnjudged();
    }
    latestMs = nowMs;
    LiveVehicle.Cameras carried = cameras.get();
    tellOfDoubt(carried);
    reported = carried.reported();
    if (followed != null && !ended) {
      followed.carry(carried);
      record(followed, followed.release(nowMs));
      doubtIfMisjudged(followed, nowMs);
    }
  }

  /** The agent doubts what has waited for the pong. This also covers the frames since then. */
  private void doubtIfMisjudged(LiveVehicle vehicle, long nowMs) {
    OptionalLong errorMs = judgesByOwnClock ? clockErrorMs.get() : OptionalLong.empty();
    if (errorMs.isPresent()) {
      judgesByOwnClock = false;
      vehicle.setClockError(errorMs);
      if (UnjudgedFrames.misjudges(errorMs.getAsLong())) {
        long fromMs = firstHeardMs - link.delayMs().orElse(0);
        record(Event.blind(fromMs, 0, 0, nowMs));
      }
    }
  }

  private void record(LiveVehicle vehicle, List<Event> events) {
    if (!begun && !events.isEmpty()) {
      begun = true;
      // A pipe keeps what is written before it is read, but a link loses it.
      if (!cameras.get().carried().isEmpty()) {
        long firstMs = toClock.applyAsLong(vehicle.firstSentMs());
        tell(Line.of(Line.Kind.LOST, firstMs - sleptMs.getAsLong()));
      }
    }
    events.forEach(this::record);
  }

  private void tellOfDoubt(LiveVehicle.Cameras carried) {
    List<String> inDoubt = carried.unreported();
    if (!inDoubt.equals(toldInDoubt) && !inDoubt.isEmpty()) {
      notes.accept(
          (carried.named().isEmpty()
                  ? "No camera is named (see --camera; 1 is one that is wired to the autopilot)"
                  : "MAVLink tells only of " + carried.kind() + " (see --kind)")
              + ", so what the roster lets it collect stays in doubt: "
              + String.join(", ", inDoubt));
    }
    toldInDoubt = inDoubt;
  }

  private void record(Event event) {
    long lagMs = sleptMs.getAsLong();
    Line line = Line.of(EventTimes.moved(event, ms -> toClock.applyAsLong(ms) - lagMs));
    // MAVLink numbers its packets, and the vehicle's events have a blind for each that is lost.
    boolean taken = tell(line.concerning(reported).showingLosses());
    recorded += taken ? 1 : 0;
    refused += taken ? 0 : 1;
  }

  /** The library reports a refusal's cause, and records the span as blind. */
  private boolean tell(Line line) {
    try {
      return recorder.apply(line).refusal() == null;
    } catch (NotRecordedException _) {
      return false;
    }
  }
}
