package jigsaw.swarm.play;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One machine's clock for all the processes of a benchmark, so that each wait is timed on one
 * clock. That machine answers a datagram with its time. The others go by the quickest of their
 * latest round trips, and so are off by at most half of that.
 */
public final class SharedClock {
  /** A system property, HOST:PORT. Without it a process goes by its own machine's clock. */
  public static final String PROPERTY = "jigsaw.benchClock";

  private static final int ASK_EVERY_MS = 100;
  private static final int READINGS_KEPT = 100;
  private static final int DATAGRAM_BYTES = 2 * Long.BYTES;
  private static final SharedClock OF_THIS_PROCESS = asAskedFor();

  private record Reading(long aheadMicros, long roundTripMicros) {}

  private final LongSupplier ownMicros;
  private final Deque<Reading> readings = new ArrayDeque<>();
  private volatile @Nullable Reading best;

  SharedClock(LongSupplier ownMicros) {
    this.ownMicros = ownMicros;
  }

  public static long nowMicros() {
    return OF_THIS_PROCESS.micros();
  }

  public static long nowMs() {
    return nowMicros() / 1000;
  }

  /**
   * How far this process's time may be from the shared clock; infinite if it has not been heard.
   */
  public static double errorMs() {
    return System.getProperty(PROPERTY) == null ? 0 : OF_THIS_PROCESS.mostErrorMs();
  }

  /** Tells this machine's time until the result is closed. */
  public static DatagramSocket serve(InetSocketAddress at) throws SocketException {
    DatagramSocket socket = new DatagramSocket(at);
    Thread.ofPlatform().daemon().name("clock").start(() -> answer(socket));
    return socket;
  }

  /** Reads HOST:PORT, or throws IllegalArgumentException. */
  public static InetSocketAddress addressOf(String text) {
    URI address = URI.create("udp://" + text);
    return new InetSocketAddress(address.getHost(), address.getPort());
  }

  long micros() {
    Reading known = best;
    return known == null ? machineMicros() : ownMicros.getAsLong() + known.aheadMicros;
  }

  double mostErrorMs() {
    Reading known = best;
    return known == null ? Double.POSITIVE_INFINITY : known.roundTripMicros / 2000.0;
  }

  /** One round trip on a connected socket. An answer that comes late is only a poor reading. */
  void compare(DatagramSocket socket) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(DATAGRAM_BYTES).putLong(0, ownMicros.getAsLong());
    DatagramPacket packet = new DatagramPacket(bytes.array(), DATAGRAM_BYTES);
    long askedMicros = bytes.getLong(0);
    socket.send(packet);
    do {
      socket.receive(packet);
      long nowMicros = ownMicros.getAsLong();
      long tripMicros = nowMicros - bytes.getLong(0);
      readings.add(new Reading(bytes.getLong(Long.BYTES) + tripMicros / 2 - nowMicros, tripMicros));
      if (readings.size() > READINGS_KEPT) {
        readings.removeFirst();
      }
      best = Collections.min(readings, Comparator.comparingLong(Reading::roundTripMicros));
    } while (bytes.getLong(0) != askedMicros);
  }

  private static SharedClock asAskedFor() {
    SharedClock clock = new SharedClock(() -> System.nanoTime() / 1000);
    String source = System.getProperty(PROPERTY);
    if (source != null) {
      Thread.ofPlatform().daemon().name("clock").start(() -> clock.follow(addressOf(source)));
    }
    return clock;
  }

  private void follow(InetSocketAddress source) {
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(source);
      socket.setSoTimeout(5 * ASK_EVERY_MS);
      while (true) {
        try {
          compare(socket);
        } catch (IOException _) {
          // It has not started yet, or is cut off. The last readings hold meanwhile.
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(ASK_EVERY_MS));
      }
    } catch (SocketException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void answer(DatagramSocket socket) {
    ByteBuffer bytes = ByteBuffer.allocate(DATAGRAM_BYTES);
    while (!socket.isClosed()) {
      try {
        DatagramPacket packet = new DatagramPacket(bytes.array(), DATAGRAM_BYTES);
        socket.receive(packet);
        bytes.putLong(Long.BYTES, machineMicros());
        socket.send(packet);
      } catch (IOException _) {
        // The asker has gone, or this has been closed.
      }
    }
  }

  private static long machineMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
  }
}
