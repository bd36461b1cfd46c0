package jigsaw.swarm.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real sockets. Delays are only ever checked from below, which a slow machine cannot fail. */
@Timeout(30)
class FaultProxyTest {
  private static final int QUIET_MS = 100;

  private final FaultProxy proxy = new FaultProxy(1);
  private final ProxyLink link = proxy.newLink();
  private final ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
  private final InetSocketAddress target = (InetSocketAddress) server.getLocalSocketAddress();
  private final Socket caller = new Socket();

  FaultProxyTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    caller.close();
    server.close();
    proxy.close();
  }

  @Test
  void aJamHoldsBothWaysAndTheCloseAndLosesNothing() throws IOException {
    try (Socket callee = connect()) {
      link.set(Conditions.JAM).join();
      caller.getOutputStream().write(1);
      callee.getOutputStream().write(2);
      assertQuiet(caller);
      caller.close();
      assertQuiet(callee);

      link.set(Conditions.UP).join();
      assertThat(callee.getInputStream().readAllBytes()).containsExactly(1);
    }
  }

  @Test
  void aCallDuringAJamReachesTheTargetOnlyAfterIt() throws IOException {
    link.set(Conditions.JAM).join();
    caller.connect(proxy.listen(0, link, target));
    caller.getOutputStream().write(7);
    server.setSoTimeout(QUIET_MS);
    assertThatThrownBy(server::accept).isInstanceOf(SocketTimeoutException.class);

    link.set(Conditions.UP).join();
    server.setSoTimeout(0);
    try (Socket callee = server.accept()) {
      assertThat(callee.getInputStream().read()).isEqualTo(7);
    }
  }

  @Test
  void aDeafLinkCarriesOneWay() throws IOException {
    try (Socket callee = connect()) {
      link.set(Conditions.DEAF).join();
      caller.getOutputStream().write(1);
      callee.getOutputStream().write(2);

      assertThat(callee.getInputStream().read()).isOne();
      assertQuiet(caller);
    }
  }

  @Test
  void aResetDropsWhatIsInFlightAndKeepsTheState() throws IOException {
    try (Socket callee = connect()) {
      link.set(Conditions.JAM).join();
      caller.getOutputStream().write(1);
      link.reset().join();

      assertThatThrownBy(() -> callee.getInputStream().read()).isInstanceOf(SocketException.class);
      assertThat(link.conditions()).isEqualTo(Conditions.JAM);
    }
  }

  @Test
  void aSlowJitteryLossyLinkDeliversEveryByteInOrderNoSoonerThanItCould() throws IOException {
    byte[] sent = new byte[400_000];
    new Random(1).nextBytes(sent);
    try (Socket callee = connect()) {
      link.set(Conditions.up(50, 20, 8000, 0.01)).join();
      long startNanos = System.nanoTime();
      CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> writeAndClose(sent));

      assertThat(callee.getInputStream().readAllBytes()).isEqualTo(sent);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos).toMillis()).isGreaterThan(449);
      writing.join();
    }
  }

  @Test
  void aTargetThatIsDownClosesTheCall() throws IOException {
    InetSocketAddress entrance = proxy.listen(0, link, target);
    server.close();
    caller.connect(entrance);

    assertThat(caller.getInputStream().read()).isEqualTo(-1);
    assertThat(link.connections()).isZero();
  }

  private Socket connect() throws IOException {
    caller.connect(proxy.listen(0, link, target));
    Socket callee = server.accept();
    caller.getOutputStream().write(0);
    assertThat(callee.getInputStream().read()).isZero();
    return callee;
  }

  private void writeAndClose(byte[] bytes) {
    try (caller) {
      caller.getOutputStream().write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void assertQuiet(Socket socket) throws IOException {
    socket.setSoTimeout(QUIET_MS);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }
}
