package jigsaw.net.link;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.net.NettyLoop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way to one peer. One connection carries the peer's heartbeats. When they stop it dials
 * afresh, so that healing never waits for TCP's own back-off. The old connections go only once a
 * new one opens: handshakes would make a peer that is merely slow slower still.
 */
final class PeerRoute {
  static final int PULSE_MICROS = 100_000;

  private static final Logger LOG = LoggerFactory.getLogger(PeerRoute.class);

  // Counted in this loop's own ticks, so that a pause of this process blames no peer.
  private static final int SILENT_TICKS = 8;
  private static final int MIN_REDIAL_MICROS = 20_000;
  private static final int MAX_REDIAL_MICROS = 100_000;

  /** A call that has not opened by then gets another beside it. */
  private static final int SECOND_CALL_MICROS = 3_000_000;

  private record Sender(String topic, NettyLoop loop) {}

  private final String name;
  private final InetSocketAddress address;
  private final Dial.Terms terms;
  private final BiFunction<String, NettyLoop, PeerHello> hello;
  private final NettyLoop pulseLoop;
  private final Map<Sender, TopicConnection> lines = new ConcurrentHashMap<>();
  private volatile boolean up;
  private volatile boolean stopped;
  private final List<Pulses> calls = new ArrayList<>();
  private Loop.Timer nextCall = () -> {};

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
    pulseLoop.execute(this::call);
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

  private void call() {
    if (!stopped) {
      calls.add(new Pulses());
      callIn(SECOND_CALL_MICROS);
    }
  }

  private void callIn(long delayMicros) {
    nextCall.cancel();
    nextCall = pulseLoop.schedule(delayMicros, this::call);
  }

  private void keepOnly(Pulses kept) {
    nextCall.cancel();
    calls.remove(kept);
    calls.forEach(other -> other.hangUp.run());
    calls.clear();
    calls.add(kept);
  }

  private void noteDown() {
    if (up) {
      up = false;
      LOG.warn("Peer {} is unreachable", name);
    }
  }

  /** One call for the peer's heartbeats. */
  private final class Pulses implements Link.Handler {
    private final Runnable hangUp = dial(PeerHello.PULSE, pulseLoop, this::opened, this);
    private boolean hasOpened;
    private int silentTicks;

    private void opened(Connection connection) {
      hasOpened = true;
      keepOnly(this);
      lines.values().forEach(TopicConnection::reset);
      tick(connection);
    }

    @Override
    public void onFrame(byte[] pulse) {
      silentTicks = 0;
      if (!up) {
        keepOnly(this);
        lines.values().forEach(TopicConnection::resume);
        up = true;
        LOG.info("Peer {} is reachable", name);
      }
    }

    @Override
    public void onClose() {
      if (hasOpened) {
        noteDown();
        lines.values().forEach(TopicConnection::reset);
      }
      if (equals(calls.getLast())) {
        callIn(ThreadLocalRandom.current().nextInt(MIN_REDIAL_MICROS, MAX_REDIAL_MICROS));
      }
      calls.remove(this);
    }

    private void tick(Connection connection) {
      if (stopped) {
        connection.breakOff();
      } else if (connection.isOpen()) {
        if (silentTicks++ == SILENT_TICKS) {
          noteDown();
          call();
        }
        pulseLoop.schedule(PULSE_MICROS, () -> tick(connection));
      }
    }
  }
}
