package jigsaw.system;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Ports for a test's nodes. One that is merely free may belong to a node of another test JVM, which
 * is yet to start or is down, so each JVM has a block of its own. {@code -Djigsaw.basePort} says
 * where the blocks begin.
 */
final class Ports {
  /** Above those that the product picks, and below those that Linux does. */
  private static final int FIRST = Integer.getInteger("jigsaw.basePort", 29_200);

  private static final int BLOCKS = 22;
  private static final int RANGES_IN_BLOCK = 4;
  private static final int PORTS_IN_RANGE = 40;
  private static final int PORTS_IN_BLOCK = 1 + RANGES_IN_BLOCK * PORTS_IN_RANGE;

  /** The block's first port, which stays bound while this JVM lives. */
  private static final ServerSocket CLAIM =
      IntStream.range(0, BLOCKS)
          .mapToObj(block -> bind(FIRST + block * PORTS_IN_BLOCK))
          .flatMap(Optional::stream)
          .findFirst()
          .orElseThrow(() -> new IllegalStateException("every block of ports is claimed"));

  private static int turn;

  private Ports() {}

  /** The first of 40 free ports. A test may hold four such ranges at once. */
  static synchronized int next() {
    for (int tried = 0; tried < RANGES_IN_BLOCK; tried++) {
      int first = CLAIM.getLocalPort() + 1 + turn++ % RANGES_IN_BLOCK * PORTS_IN_RANGE;
      if (IntStream.range(first, first + PORTS_IN_RANGE).allMatch(Ports::isFree)) {
        return first;
      }
    }
    throw new IllegalStateException("the ports after " + CLAIM.getLocalPort() + " are in use");
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = bind(port).orElse(null)) {
      return socket != null;
    } catch (IOException _) {
      return false;
    }
  }

  private static Optional<ServerSocket> bind(int port) {
    try {
      return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
