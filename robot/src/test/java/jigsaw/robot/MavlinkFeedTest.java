package jigsaw.robot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.dronefleet.mavlink.MavlinkConnection;
import io.dronefleet.mavlink.common.CommandLong;
import io.dronefleet.mavlink.common.GlobalPositionInt;
import io.dronefleet.mavlink.common.GpsFixType;
import io.dronefleet.mavlink.common.GpsRawInt;
import io.dronefleet.mavlink.common.MavCmd;
import io.dronefleet.mavlink.minimal.Heartbeat;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.math.BigInteger;
import java.net.DatagramPacket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import jigsaw.agent.Receipt;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.robot.mavlink.Camera;
import jigsaw.robot.mavlink.LiveVehicle;
import jigsaw.robot.mavlink.packet.Frame;
import jigsaw.robot.mavlink.packet.PacketStream;
import jigsaw.robot.mavlink.packet.Signing;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class MavlinkFeedTest {
  private static final long START_MS = 1_800_000_000_000L;

  private enum Twist {
    NONE,
    COMPANION,
    RESTART
  }

  @ParameterizedTest
  @CsvSource({"5000,0", "-9000000000,0", "0,5000"})
  void onlyTheClustersTimeTellsAWrongClockFromARecording(long clockErrorMs, long ageMs) {
    assertThat(heardThroughAJam(clockErrorMs, ageMs))
        .hasSizeGreaterThan(150)
        .allMatch(event -> event.hasFix() == (ageMs == 0));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1500, 5000, 9_000_000_000L})
  void whatAgreedWithAClockThatProvesWrongIsInDoubt(long slowMs) {
    List<Event> events = heardThroughAJam(-slowMs, slowMs);
    long firstMs = events.getFirst().timeMs();

    assertThat(events)
        .filteredOn(event -> event.type() == EventType.BLIND)
        .filteredOn(blind -> blind.timeMs() <= firstMs && firstMs + 29_000 < blind.value())
        .hasSize(slowMs > 2000 ? 1 : 0);
  }

  /** For each time that a feed has relied on the robot's clock, how many events it had given. */
  private final List<Integer> eventsBeforeOwnClock = new ArrayList<>();

  @Test
  void norIsThatRecordingBelievedOnceTheClockHasProvedWrong() {
    List<Event> events = heardThroughAJam(-9_000_000_000L, 9_000_000_000L);
    long toldMs = START_MS - 9_000_000_000L + 30_000;

    assertThat(events)
        .filteredOn(event -> event.timeMs() > toldMs)
        .isNotEmpty()
        .noneMatch(Event::hasFix);
  }

  @Test
  void aCompanionThatSignsByTheWrongClockDoesNotMakeItTheJudge() {
    assertThat(heardThroughAJam(5000, 0, Twist.COMPANION))
        .hasSizeGreaterThan(150)
        .allMatch(Event::hasFix);
  }

  @Test
  @ExpectedToFail(
      value = "the frames that wait are only in memory",
      withExceptions = MultipleFailuresError.class)
  void anHonestLinkOutlastsARestartInTheJam() {
    List<Event> events = heardThroughAJam(5000, 0, Twist.RESTART);
    assertThat(events.getLast().hasFix()).isTrue();

    assertSoftly(
        bug -> bug.assertThat(events).anyMatch(e -> e.hasFix() && e.timeMs() < START_MS + 15_000));
  }

  /** {@code OwnClockTest} shows that the agent's doubt then outlasts a restart. */
  @Test
  void theAgentIsToldBeforeTheRobotsClockJudgesAFrame() {
    List<Event> events = heardThroughAJam(-5000, 5000, Twist.RESTART);

    assertThat(events.getFirst().hasFix()).isTrue();
    assertThat(eventsBeforeOwnClock).hasSize(2).startsWith(0);
  }

  @Test
  void itIsNotToldIfTheFramesWaitForTheClustersTime() {
    assertThat(heardThroughAJam(5000, 0)).isNotEmpty();
    assertThat(eventsBeforeOwnClock).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFeedThatIsStoppedAsksItsClosedAgentNothing(boolean heardBefore) {
    MavlinkFeed feed = signedFeed(new AtomicLong(START_MS + 30_000), 0, new ArrayList<>());
    Frame beat = new Frame(1, 1, 0, Heartbeat.builder().build(), 0, 0);
    if (heardBefore) {
      feed.take(beat, feed.nowMs());
    }
    feed.stop();
    feed.takeUtcFrom(() -> Assertions.fail("the agent is closed"), _ -> {});

    feed.take(beat, feed.nowMs());
    feed.release(feed.nowMs());
    assertThat(feed.questionsDue(feed.nowMs())).isEmpty();
  }

  private List<Event> heardThroughAJam(long clockErrorMs, long ageMs) {
    return heardThroughAJam(clockErrorMs, ageMs, Twist.NONE);
  }

  /** A signed one-way link's events of 40 s. The cluster's time is known after 30. */
  private List<Event> heardThroughAJam(long clockErrorMs, long ageMs, Twist twist) {
    AtomicLong utcMs = new AtomicLong(START_MS);
    List<Event> events = new ArrayList<>();
    MavlinkFeed feed = signedFeed(utcMs, clockErrorMs, events);
    Object fix =
        GpsRawInt.builder()
            .timeUsec(BigInteger.ONE)
            .fixType(GpsFixType.GPS_FIX_TYPE_3D_FIX)
            .build();
    for (int i = 1; i <= 160; i++) {
      if (twist == Twist.RESTART && i == 80) {
        feed.stop();
        feed = signedFeed(utcMs, clockErrorMs, events);
      }
      long signedMs = utcMs.addAndGet(250) - ageMs;
      Object position = GlobalPositionInt.builder().timeBootMs(i * 250L).lat(i).lon(1).build();
      feed.take(new Frame(1, 1, 2 * i % 256, fix, -i, signedMs), feed.nowMs());
      feed.take(new Frame(1, 1, (2 * i + 1) % 256, position, i, signedMs), feed.nowMs());
      if (twist == Twist.COMPANION) {
        Object beat = Heartbeat.builder().build();
        feed.take(new Frame(1, 191, i % 256, beat, 1000 + i, feed.nowMs()), feed.nowMs());
      }
      feed.release(feed.nowMs());
    }
    return events;
  }

  private MavlinkFeed signedFeed(AtomicLong utcMs, long clockErrorMs, List<Event> events) {
    MavlinkFeed feed =
        new MavlinkFeed(
            line -> Receipt.of(events.add(line.event()) ? 1 : 0),
            () -> utcMs.get() + clockErrorMs,
            () -> 0,
            new MavlinkFeed.Link(1, Signing.none(), OptionalLong.of(0)),
            () -> new LiveVehicle.Cameras("imagery", Set.of(), Set.of()),
            _ -> {});
    feed.takeUtcFrom(
        () -> utcMs.get() < START_MS + 30_000 ? OptionalLong.empty() : OptionalLong.of(utcMs.get()),
        _ -> eventsBeforeOwnClock.add(events.size()));
    feed.expectReplays();
    return feed;
  }

  @Test
  void putsEachSendersPiecesTogether() throws Exception {
    BlockingQueue<String> notes = new LinkedBlockingQueue<>();
    BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    MavlinkFeed feed =
        new MavlinkFeed(
            line -> Receipt.of(events.add(line.event()) ? 1 : 0),
            InstantSource.system()::millis,
            () -> 0,
            new MavlinkFeed.Link(1, Signing.none(), OptionalLong.of(0)),
            () -> new LiveVehicle.Cameras("imagery", Set.of(), Set.of()),
            notes::add);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    MavlinkConnection vehicle = MavlinkConnection.create(InputStream.nullInputStream(), out);
    vehicle.send2(
        1,
        1,
        GpsRawInt.builder()
            .timeUsec(BigInteger.ONE)
            .fixType(GpsFixType.GPS_FIX_TYPE_3D_FIX)
            .build());
    for (int i = 1; i <= 40; i++) {
      vehicle.send2(
          1, 1, GlobalPositionInt.builder().timeBootMs(i * 100L).lat(i).lon(1).hdg(1).build());
    }
    byte[] bytes = out.toByteArray();

    ExecutorService listener = Executors.newSingleThreadExecutor();
    try (DatagramChannel one = DatagramChannel.open();
        DatagramChannel other = DatagramChannel.open()) {
      var _ =
          listener.submit(
              () -> {
                feed.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                return null;
              });
      String bound = Objects.requireNonNull(notes.poll(10, TimeUnit.SECONDS));
      InetSocketAddress to =
          new InetSocketAddress(
              InetAddress.getLoopbackAddress(), Integer.parseInt(bound.replaceAll(".*:", "")));
      for (int at = 0; at < bytes.length; at += 32) {
        one.send(ByteBuffer.wrap(bytes, at, Math.min(32, bytes.length - at)), to);
        other.send(ByteBuffer.wrap(bytes, at, Math.min(32, bytes.length - at)), to);
      }
      // A burst is dated only once the vehicle is heard again.
      for (int i = 41; i < 140 && events.isEmpty(); i++) {
        Thread.sleep(100);
        out.reset();
        vehicle.send2(1, 1, GlobalPositionInt.builder().timeBootMs(i * 100L).lat(i).lon(1).build());
        one.send(ByteBuffer.wrap(out.toByteArray()), to);
      }
      for (int i = 1; i <= 40; i++) {
        assertThat(events.poll(10, TimeUnit.SECONDS)).extracting(Event::latE7).isEqualTo(i);
      }
    } finally {
      listener.shutdownNow();
    }
  }

  @Test
  void asksACameraAtItsOwnSocketAndFollowsAChangeOfKinds() throws Exception {
    BlockingQueue<String> notes = new LinkedBlockingQueue<>();
    BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    AtomicReference<Set<String>> kinds = new AtomicReference<>(Set.of("imagery"));
    MavlinkFeed feed =
        new MavlinkFeed(
            line -> Receipt.of(events.add(line.event()) ? 1 : 0),
            InstantSource.system()::millis,
            () -> 0,
            new MavlinkFeed.Link(1, Signing.none(), OptionalLong.of(0)),
            () ->
                new LiveVehicle.Cameras(
                    "imagery", Objects.requireNonNull(kinds.get()), Set.of(Camera.parse("100"))),
            notes::add);
    ExecutorService listener = Executors.newSingleThreadExecutor();
    try (DatagramChannel radio = DatagramChannel.open();
        DatagramChannel camera = DatagramChannel.open()) {
      var _ =
          listener.submit(
              () -> {
                feed.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                return null;
              });
      String bound = Objects.requireNonNull(notes.poll(10, TimeUnit.SECONDS));
      radio.connect(
          new InetSocketAddress(
              InetAddress.getLoopbackAddress(), Integer.parseInt(bound.replaceAll(".*:", ""))));
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      MavlinkConnection vehicle = MavlinkConnection.create(InputStream.nullInputStream(), out);
      for (int step = 1; step < 300 && !doubtsRadio(events); step++) {
        out.reset();
        vehicle.send2(
            1, 1, GlobalPositionInt.builder().timeBootMs(step * 100L).lat(1).lon(1).build());
        radio.write(ByteBuffer.wrap(out.toByteArray()));
        out.reset();
        vehicle.send2(1, 100, Heartbeat.builder().build());
        camera.send(ByteBuffer.wrap(out.toByteArray()), radio.getRemoteAddress());
        kinds.set(step < 20 ? Set.of("imagery") : Set.of("imagery", "radio"));
        Thread.sleep(100);
      }
      assertThat(doubtsRadio(events)).isTrue();

      DatagramPacket asked = new DatagramPacket(new byte[256], 256);
      camera.socket().setSoTimeout(10_000);
      camera.socket().receive(asked);
      assertThat(new PacketStream(Signing.none()).take(asked.getData(), asked.getLength()))
          .map(frame -> Objects.requireNonNull((CommandLong) frame.message()))
          .allMatch(order -> order.targetSystem() == 1 && order.targetComponent() == 100)
          .map(order -> order.command().entry())
          .contains(MavCmd.MAV_CMD_REQUEST_MESSAGE);
    } finally {
      listener.shutdownNow();
    }
  }

  private static boolean doubtsRadio(BlockingQueue<Event> events) {
    return events.stream().anyMatch(event -> event.label().equals("collect:radio"));
  }
}
