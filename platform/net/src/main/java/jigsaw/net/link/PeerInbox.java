package jigsaw.net.link;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.net.NettyLoop;
import org.jspecify.annotations.Nullable;

/**
 * What arrives from one peer: its connections, and which of its incarnations is the present one.
 */
final class PeerInbox {
  /** A topic's receiver, and the loop that it is called on. */
  record Listener(Loop loop, Peers.Receiver receiver) {}

  private final int node;
  private final String name;
  private final Map<String, Listener> listeners;
  private final Map<List<String>, Connection> connections = new ConcurrentHashMap<>();
  private final Map<String, AtomicLong> handedOffBytes = new ConcurrentHashMap<>();
  private volatile long incarnation;
  private volatile boolean shut;
  private long latestArrival;

  PeerInbox(int node, String name, Map<String, Listener> listeners) {
    this.name = name;
    this.node = node;
    this.listeners = listeners;
  }

  /**
   * Notes a connection's incarnation, and says whether it is the present one. A process that
   * completes a handshake was alive after its connection arrived, so of two incarnations the newer
   * is the one that arrived later, however late either's hello comes.
   */
  synchronized boolean admit(long claimedIncarnation, long arrival) {
    if (arrival > latestArrival) {
      latestArrival = arrival;
      incarnation = claimedIncarnation;
    }
    return incarnation == claimedIncarnation;
  }

  /** Closes the peer's connections and takes nothing from it again. */
  void shut() {
    shut = true;
    connections.values().forEach(PeerInbox::close);
  }

  boolean isShut() {
    return shut;
  }

  /** Takes a connection, on its loop, in place of the same sender's earlier one. */
  Link.Handler attach(PeerHello hello, Connection connection) {
    List<String> sender = List.of(hello.topic(), hello.loop());
    close(connections.put(sender, connection));
    if (hello.topic().equals(PeerHello.PULSE)) {
      beat(connection);
    }
    return new Link.Handler() {
      @Override
      public void onFrame(byte[] message) {
        deliver(hello.topic(), hello.incarnation(), message, connection.loop());
        // The peer may have called before anybody listened.
        Listener listener = listeners.get(hello.topic());
        if (listener != null && !listener.loop.equals(connection.loop()) && connection.isOpen()) {
          NettyLoop.withSockets(listener.loop).ifPresent(to -> connection.moveTo(to, () -> this));
        }
      }

      @Override
      public void onClose() {
        connections.remove(sender, connection);
      }
    };
  }

  /** Returns false if the message was dropped. {@code caller} may get it without a hand-off. */
  boolean deliver(String topic, long sentBy, byte[] message, @Nullable Loop caller) {
    Listener listener = listeners.get(topic);
    if (listener == null) {
      return false;
    }
    if (listener.loop.equals(caller)) {
      receive(listener, topic, sentBy, message);
      return true;
    }
    AtomicLong waiting = handedOffBytes.computeIfAbsent(topic, _ -> new AtomicLong());
    if (waiting.get() + message.length > TopicConnection.MAX_QUEUED_BYTES) {
      return false;
    }
    long cost = message.length + TopicConnection.OVERHEAD_BYTES;
    waiting.addAndGet(cost);
    listener.loop.execute(
        () -> {
          waiting.addAndGet(-cost);
          if (listener.equals(listeners.get(topic))) {
            receive(listener, topic, sentBy, message);
          }
        });
    return true;
  }

  private void receive(Listener listener, String topic, long sentBy, byte[] message) {
    if (shut || sentBy != incarnation) {
      return;
    }
    try {
      listener.receiver.receive(node, sentBy, message);
    } catch (MalformedException e) {
      BadInputLog.log("Dropped a message on topic " + topic + " from " + name, e);
    }
  }

  private static void beat(Connection connection) {
    if (connection.isOpen()) {
      connection.send(new byte[0]);
      connection.loop().schedule(PeerRoute.PULSE_MICROS, () -> beat(connection));
    }
  }

  private static void close(@Nullable Connection replaced) {
    if (replaced != null) {
      replaced.loop().execute(replaced::close);
    }
  }
}
