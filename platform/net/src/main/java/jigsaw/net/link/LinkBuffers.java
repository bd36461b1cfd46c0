package jigsaw.net.link;

import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.util.Objects;
import jigsaw.net.NettyLoop;
import org.jspecify.annotations.Nullable;

/**
 * The buffers that all of one loop's connections share, so that they stay in the cache and an idle
 * connection holds none. One connection reads at a time, and one writes.
 */
final class LinkBuffers {
  /** The most plain bytes in a TLS record. */
  static final int RECORD_BYTES = 16 << 10;

  /** Room for any record, in either form. */
  static final int RECORD_ROOM_BYTES = 20 << 10;

  private static final int WIRE_BYTES = 128 << 10;

  private static final FastThreadLocal<LinkBuffers> OF_THREAD =
      new FastThreadLocal<>() {
        @Override
        protected LinkBuffers initialValue() {
          return new LinkBuffers(Objects.requireNonNull(NettyLoop.current(), "not on a loop"));
        }
      };

  // In the order in which bytes pass through them.
  final ByteBuffer encryptedIn = ByteBuffer.allocateDirect(WIRE_BYTES);
  final ByteBuffer plainIn = ByteBuffer.allocateDirect(RECORD_ROOM_BYTES);
  final byte[] frames = new byte[RECORD_ROOM_BYTES];
  final ByteBuffer plainOut = ByteBuffer.allocateDirect(RECORD_BYTES);
  final ByteBuffer encryptedOut = ByteBuffer.allocateDirect(WIRE_BYTES);

  private final NettyLoop loop;
  private final Runnable flushTask = this::flushAfterTask;
  private @Nullable TlsSession writer;
  private boolean flushQueued;
  private boolean reading;

  private LinkBuffers(NettyLoop loop) {
    this.loop = loop;
  }

  /** Only the loop's own thread may ask. */
  static LinkBuffers of(NettyLoop loop) {
    LinkBuffers buffers = OF_THREAD.get();
    if (!buffers.loop.equals(loop)) {
      throw new IllegalStateException(
          "a link of " + loop.name() + " was used on " + buffers.loop.name());
    }
    return buffers;
  }

  void setReading(boolean on) {
    if (on && reading) {
      throw new IllegalStateException("a link was read from within another's handler");
    }
    reading = on;
  }

  /** Gives the outgoing buffers to the session, after sending what another has in them. */
  void claim(TlsSession session) {
    if (!session.equals(writer)) {
      flush();
      writer = session;
    }
  }

  /** Has what they hold sent once the present task has ended, unless it is sent sooner. */
  void flushLater() {
    if (!flushQueued) {
      flushQueued = true;
      loop.execute(flushTask);
    }
  }

  boolean isClaimedBy(TlsSession session) {
    return session.equals(writer);
  }

  void flush() {
    TlsSession last = writer;
    if (last != null) {
      writer = null;
      last.drain(this);
    }
  }

  private void flushAfterTask() {
    flushQueued = false;
    flush();
  }
}
