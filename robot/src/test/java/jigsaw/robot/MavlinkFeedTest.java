package jigsaw.robot;

import static org.assertj.core.api.Assertions.assertThat;

import io.dronefleet.mavlink.MavlinkConnection;
import io.dronefleet.mavlink.common.GlobalPositionInt;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.InstantSource;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import jigsaw.core.log.Event;
import jigsaw.robot.mavlink.LiveVehicle;
import org.junit.jupiter.api.Test;

class MavlinkFeedTest {
  @Test
  void putsEachSendersPiecesTogether() throws Exception {
    BlockingQueue<String> notes = new LinkedBlockingQueue<>();
    BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    MavlinkFeed feed =
        new MavlinkFeed(
            events::add,
            InstantSource.system()::millis,
            MavlinkFeed.ANY_SYSTEM,
            new LiveVehicle.Cameras("imagery", Set.of(), Set.of()),
            notes::add);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    MavlinkConnection vehicle = MavlinkConnection.create(InputStream.nullInputStream(), out);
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
        one.send(ByteBuffer.wrap(bytes, at, 32), to);
        other.send(ByteBuffer.wrap(bytes, at, 32), to);
      }
      for (int i = 1; i <= 40; i++) {
        assertThat(events.poll(10, TimeUnit.SECONDS)).extracting(Event::latE7).isEqualTo(i);
      }
    } finally {
      listener.shutdownNow();
    }
  }
}
