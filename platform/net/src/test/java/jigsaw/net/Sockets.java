package jigsaw.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import jigsaw.host.sim.HeldPorts;

/** Real hosts on loopback, which record their failures instead of halting the test's JVM. */
public final class Sockets implements AutoCloseable {
  public static final String LOOPBACK = "127.0.0.1";
  private static final int PATIENCE_S = 30;

  public final Authority authority = Authority.create();
  final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<NettyHost> hosts = new ArrayList<>();
  private final HeldPorts ports = new HeldPorts();

  public NettyHost newHost() {
    return newHost(InetAddress::getAllByName);
  }

  NettyHost newHost(NameLookups.Resolver resolver) {
    hosts.add(new NettyHost(Path.of("unused"), failures::add, resolver));
    return hosts.getLast();
  }

  public int freePort() {
    return ports.take();
  }

  static boolean listens(int port) {
    try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  public static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    return Objects.requireNonNull(queue.poll(PATIENCE_S, TimeUnit.SECONDS), "nothing arrived");
  }

  public static void await(BooleanSupplier condition) throws InterruptedException {
    for (int i = 0; !condition.getAsBoolean(); i++) {
      assertThat(i).as("polls while waiting").isLessThan(PATIENCE_S * 100);
      Thread.sleep(10);
    }
  }

  @Override
  public void close() {
    hosts.forEach(NettyHost::close);
    ports.close();
    assertThat(failures).isEmpty();
  }
}
