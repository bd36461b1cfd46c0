package jigsaw.host.sim;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Real loopback ports that stay a test's own while its servers start, stop and return. Each is
 * bound and does not listen. Linux then gives it to nobody who asks for any port, refuses callers,
 * and lets a server with {@code SO_REUSEADDR} listen on it. Elsewhere it is only free at first.
 */
public final class HeldPorts implements AutoCloseable {
  private static final boolean SHARES = "Linux".equals(System.getProperty("os.name"));

  private final List<Socket> held = new ArrayList<>();

  public int take() {
    try {
      Socket socket = new Socket();
      held.add(socket);
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      int port = socket.getLocalPort();
      if (!SHARES) {
        socket.close();
      }
      return port;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      for (Socket socket : held) {
        socket.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
