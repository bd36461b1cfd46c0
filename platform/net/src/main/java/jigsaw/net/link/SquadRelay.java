package jigsaw.net.link;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Passes agents' connections on to the nodes of one cluster. An agent names its node in one line,
 * and all that follows is TLS between those two, which the relay can neither read nor forge.
 */
public final class SquadRelay implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 4096;
  private static final int MAX_NAME_BYTES = 256;
  private static final int OPENING_MS = 10_000;

  /**
   * Agents and nodes send heartbeats far more often, so such a link has been jammed and given up.
   */
  private static final int SILENCE_MS = 120_000;

  /** Live events wait behind whatever a relay has taken of a backlog. */
  private static final int BUFFER_BYTES = 64 << 10;

  private final ServerSocket listener = new ServerSocket();
  private final Function<String, Optional<InetSocketAddress>> nodes;
  private final Consumer<String> notes;
  private final Semaphore room = new Semaphore(MAX_CONNECTIONS);

  /**
   * Binds the address.
   *
   * @param nodes by name, where a node takes agents. The relay connects to nothing else
   */
  public SquadRelay(
      InetSocketAddress address,
      Function<String, Optional<InetSocketAddress>> nodes,
      Consumer<String> notes)
      throws IOException {
    this.nodes = nodes;
    this.notes = notes;
    listener.setReuseAddress(true);
    listener.setReceiveBufferSize(BUFFER_BYTES);
    listener.bind(address, MAX_CONNECTIONS);
  }

  /** What an agent sends first. */
  static byte[] opening(String node) {
    return (node + "\n").getBytes(StandardCharsets.UTF_8);
  }

  public int port() {
    return listener.getLocalPort();
  }

  /** Serves until it is closed. */
  public void serve() throws InterruptedException {
    while (!listener.isClosed()) {
      room.acquire();
      try {
        Socket agent = listener.accept();
        Thread.ofVirtual().start(() -> pass(agent));
      } catch (IOException e) {
        room.release();
        if (!listener.isClosed()) {
          notes.accept("cannot take a connection: " + e.getMessage());
          Thread.sleep(1000);
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void pass(Socket agent) {
    try (agent;
        Socket node = new Socket()) {
      agent.setSoTimeout(OPENING_MS);
      Optional<InetSocketAddress> address = nodes.apply(nameFrom(agent.getInputStream()));
      if (address.isPresent()) {
        node.setSendBufferSize(BUFFER_BYTES);
        node.connect(
            new InetSocketAddress(address.get().getHostString(), address.get().getPort()),
            OPENING_MS);
        Thread.ofVirtual().start(() -> copy(node, agent));
        copy(agent, node);
      }
    } catch (IOException _) {
      // The agent sees its link close, and dials again.
    } finally {
      room.release();
    }
  }

  private static String nameFrom(InputStream in) throws IOException {
    ByteArrayOutputStream name = new ByteArrayOutputStream();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0 || name.size() == MAX_NAME_BYTES) {
        throw new IOException("it named no node");
      }
      name.write(next);
    }
    return name.toString(StandardCharsets.UTF_8);
  }

  /** When either direction ends, both do. */
  private static void copy(Socket from, Socket to) {
    try (from;
        to) {
      from.setSoTimeout(SILENCE_MS);
      to.setTcpNoDelay(true);
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException _) {
      // As above.
    }
  }
}
