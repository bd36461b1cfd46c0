package jigsaw.swarm.play;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramSocket;
import org.junit.jupiter.api.Test;

class SharedClockTest {
  @Test
  void aMachineWhoseClockIsADayOutKeepsTheServersTimeWithinItsStatedError() throws IOException {
    SharedClock follower = new SharedClock(() -> SharedClock.nowMicros() + 86_400_000_000L);
    try (DatagramSocket server = SharedClock.serve(SharedClock.addressOf("127.0.0.1:0"));
        DatagramSocket socket = new DatagramSocket()) {
      socket.connect(server.getLocalSocketAddress());
      socket.setSoTimeout(30_000);
      assertThat(follower.mostErrorMs()).isInfinite();
      for (int i = 0; i < 20; i++) {
        follower.compare(socket);
      }
    }
    long errorMicros = (long) (follower.mostErrorMs() * 1000) + 2;
    long beforeMicros = SharedClock.nowMicros();
    long toldMicros = follower.micros();
    assertThat(errorMicros).isLessThan(30_000_000);
    assertThat(toldMicros)
        .isBetween(beforeMicros - errorMicros, SharedClock.nowMicros() + errorMicros);
  }
}
