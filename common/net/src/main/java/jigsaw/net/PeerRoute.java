package jigsaw.net;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import jigsaw.host.Link;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way to one peer. One connection carries the peer's heartbeats. When they stop, every
 * connection is dropped and dialled afresh, so that healing never waits for TCP's own back-off.
 */
final class PeerRoute implements Link.Handler {
  static final int PULSE_MICROS = 100_000;

  private static final Logger LOG = LoggerFactory.getLogger(PeerRoute.class);

  // Counted in this loop's own ticks, so that a pause of this process blames no peer.
  private static final int MAX_SILENT_TICKS = 7;
  private static final int MIN_REDIAL_MICROS = 20_000;
  private static final int MAX_REDIAL_MICROS = 100_000;

  private record Sender(String topic, NettyLoop loop) {}

  private final String name;
  private final InetSocketAddress address;
  private final Dial.Terms terms;
  private final BiFunction<String, NettyLoop, PeerHello> hello;
  private final NettyLoop pulseLoop;
  private final Map<Sender, TopicConnection> lines = new ConcurrentHashMap<>();
  private volatile boolean up;
  private volatile boolean stopped;
  private int silentTicks;

  PeerRoute(
      String name,
      InetSocketAddress address,
      Dial.Terms terms,
      BiFunction<String, NettyLoop, PeerHello> hello,
      NettyLoop pulseLoop) {
    this.name = name;
    this.address = address;
    this.terms = terms;
    this.hello = hello;
    this.pulseLoop = pulseLoop;
  }

  void start() {
    if (!stopped) {
      dial(PeerHello.PULSE, pulseLoop, this::watch, this);
    }
  }

  /** Sends nothing more, and hangs up for good at the next tick. */
  void stop() {
    stopped = true;
  }

  boolean isUp() {
    return up && !stopped;
  }

  /** Each loop that can carry sockets has its own connection, so that none waits for another. */
  boolean send(String topic, byte[] message, NettyLoop fallback) {
    if (!isUp()) {
      return false;
    }
    Sender sender = new Sender(topic, NettyLoop.withSockets(NettyLoop.current()).orElse(fallback));
    TopicConnection line = lines.get(sender);
    if (line == null) {
      line = lines.computeIfAbsent(sender, _ -> new TopicConnection(this, topic, sender.loop));
    }
    return line.send(message);
  }

  Runnable dial(String topic, NettyLoop loop, Consumer<Connection> opened, Link.Handler handler) {
    Consumer<Connection> introduce =
        connection -> connection.send(hello.apply(topic, loop).encode());
    return Dial.start(
        terms, Dial.Callee.only(name), address, loop, introduce.andThen(opened), handler);
  }

  @Override
  public void onFrame(byte[] pulse) {
    silentTicks = 0;
    if (!up) {
      up = true;
      LOG.info("Peer {} is reachable", name);
    }
  }

  @Override
  public void onClose() {
    if (up) {
      up = false;
      LOG.warn("Peer {} is unreachable", name);
      lines.values().forEach(TopicConnection::reset);
    }
    pulseLoop.schedule(
        ThreadLocalRandom.current().nextInt(MIN_REDIAL_MICROS, MAX_REDIAL_MICROS), this::start);
  }

  private void watch(Connection pulses) {
    silentTicks = 0;
    tick(pulses);
  }

  private void tick(Connection pulses) {
    if (!pulses.isOpen()) {
      return;
    }
    if (stopped || silentTicks++ > MAX_SILENT_TICKS) {
      pulses.breakOff();
    } else {
      pulseLoop.schedule(PULSE_MICROS, () -> tick(pulses));
    }
  }
}
