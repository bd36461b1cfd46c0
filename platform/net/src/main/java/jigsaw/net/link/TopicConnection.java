package jigsaw.net.link;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.net.NettyLoop;
import jigsaw.net.Transport;
import org.jspecify.annotations.Nullable;

/**
 * One topic's queue and connection towards one peer. It dials whenever it has something to send.
 */
final class TopicConnection implements Link.Handler {
  static final long MAX_QUEUED_BYTES = 2L * Peers.MAX_MESSAGE_BYTES;

  /** What a queued message costs beyond its own bytes. */
  static final long OVERHEAD_BYTES = 48;

  private static final int REDIAL_PAUSE_MICROS = 20_000;

  // A lost peer is noticed by its pulse. This ends a connection that fails on its own.
  private static final int RETRANSMISSION_LIMIT_MS = 5_000;

  private final PeerRoute route;
  private final String topic;
  private final NettyLoop loop;
  private final Queue<byte[]> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean drainPending = new AtomicBoolean();
  private volatile @Nullable Connection connection;
  private @Nullable Runnable hangUp;

  TopicConnection(PeerRoute route, String topic, NettyLoop loop) {
    this.route = route;
    this.topic = topic;
    this.loop = loop;
  }

  /** Any thread may call this. */
  boolean send(byte[] message) {
    Connection open = connection;
    long waiting = queuedBytes.get() + (open == null ? 0 : open.queuedBytes());
    if (waiting + message.length > MAX_QUEUED_BYTES) {
      return false;
    }
    queuedBytes.addAndGet(message.length + OVERHEAD_BYTES);
    queue.add(message);
    if (open != null && loop.events().inEventLoop()) {
      // Not after the task, which may go on to sync a log or apply an entry.
      drain();
    } else if (!drainPending.getAndSet(true)) {
      loop.execute(this::drain);
    }
    return true;
  }

  /** Drops the connection and all that waits for it. Any thread may call this. */
  void reset() {
    loop.execute(this::drop);
  }

  /** The peer is heard again. The same, unless the connection is sound or is being made. */
  void resume() {
    loop.execute(
        () -> {
          Connection open = connection;
          if (open == null ? hangUp == null : Transport.mayBeBackingOff(open.channel())) {
            drop();
          }
        });
  }

  private void drop() {
    if (hangUp != null) {
      hangUp.run();
    }
    hangUp = null;
    connection = null;
    while (take() != null) {}
  }

  @Override
  public void onFrame(byte[] frame) {
    throw new MalformedException("it sent a frame against the direction of topic " + topic);
  }

  @Override
  public void onClose() {
    connection = null;
    Loop.Timer pause =
        loop.schedule(
            REDIAL_PAUSE_MICROS,
            () -> {
              hangUp = null;
              drain();
            });
    hangUp = pause::cancel;
  }

  private void drain() {
    drainPending.set(false);
    Connection open = connection;
    if (open == null) {
      if (hangUp == null && !queue.isEmpty() && route.isUp()) {
        hangUp = route.dial(topic, loop, this::opened, this);
      }
      return;
    }
    for (byte[] message = take(); message != null; message = take()) {
      open.append(message);
    }
    open.flush();
  }

  private void opened(Connection open) {
    Transport.limitRetransmission(open.channel(), RETRANSMISSION_LIMIT_MS);
    connection = open;
    drain();
  }

  private byte @Nullable [] take() {
    byte[] message = queue.poll();
    if (message != null) {
      queuedBytes.addAndGet(-message.length - OVERHEAD_BYTES);
    }
    return message;
  }
}
