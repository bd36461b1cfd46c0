package jigsaw.net.link;

import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Drives one connection's TLS engine, a record at a time, through its loop's {@link LinkBuffers}.
 * It keeps bytes of its own only while a record has arrived in part.
 */
final class TlsSession {
  /** What {@link #decrypt} returns when no whole record is left. */
  static final int NEEDS_MORE = -1;

  /** What it returns once the other end has said that it closes. */
  static final int ENDED = -2;

  private final SSLEngine engine;
  private final SocketPipe pipe;
  private final Consumer<SSLException> onWriteFailure;
  private @Nullable Runnable onHandshake;
  private byte @Nullable [] partial;
  private int partialLength;

  /** {@code onWriteFailure} may be called while another connection writes. */
  TlsSession(
      SSLEngine engine,
      SocketPipe pipe,
      Runnable onHandshake,
      Consumer<SSLException> onWriteFailure) {
    this.engine = engine;
    this.pipe = pipe;
    this.onHandshake = onHandshake;
    this.onWriteFailure = onWriteFailure;
  }

  SSLSession details() {
    return engine.getSession();
  }

  /** Sends a client's first message. A server has none. */
  void begin(LinkBuffers buffers) throws SSLException {
    if (engine.getUseClientMode()) {
      engine.beginHandshake();
      advance(engine.getHandshakeStatus(), buffers);
    }
  }

  /** Puts what the last read left of a record at the start of the buffer. */
  void restorePartial(ByteBuffer encrypted) {
    if (partial != null) {
      encrypted.put(partial, 0, partialLength);
    }
  }

  void keepPartial(ByteBuffer encrypted) {
    partialLength = encrypted.remaining();
    if (partialLength == 0) {
      partial = null;
      return;
    }
    if (partial == null || partial.length < partialLength) {
      partial = new byte[Math.max(partialLength, partial == null ? 0 : 2 * partial.length)];
    }
    encrypted.get(partial, 0, partialLength);
  }

  /**
   * Decrypts the next record into {@link LinkBuffers#frames}, and returns how many bytes it had.
   */
  int decrypt(LinkBuffers buffers) throws SSLException {
    // Netty's engine reports the end of a handshake only in the call after its last record.
    if (!buffers.encryptedIn.hasRemaining() && onHandshake == null) {
      return NEEDS_MORE;
    }
    SSLEngineResult result = engine.unwrap(buffers.encryptedIn, buffers.plainIn.clear());
    boolean advanced = advance(result.getHandshakeStatus(), buffers);
    buffers.plainIn.get(0, buffers.frames, 0, result.bytesProduced());
    if (result.bytesProduced() > 0) {
      return result.bytesProduced();
    }
    if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
      return ENDED;
    }
    if (result.bytesConsumed() > 0 || advanced) {
      return 0;
    }
    if (result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW
        || buffers.encryptedIn.remaining() > LinkBuffers.RECORD_ROOM_BYTES) {
      throw new SSLException("a TLS record is too long");
    }
    return NEEDS_MORE;
  }

  /**
   * Does the steps of a handshake or a key update that need no more input, and says whether there
   * were any.
   */
  private boolean advance(HandshakeStatus first, LinkBuffers buffers) throws SSLException {
    boolean advanced = false;
    HandshakeStatus status = first;
    while (status == HandshakeStatus.NEED_TASK || status == HandshakeStatus.NEED_WRAP) {
      if (status == HandshakeStatus.NEED_TASK) {
        for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
          task.run();
        }
        status = engine.getHandshakeStatus();
      } else {
        buffers.claim(this);
        buffers.flushLater();
        SSLEngineResult result = wrap(ByteBuffer.allocate(0), buffers);
        if (result.bytesProduced() == 0 && result.getHandshakeStatus() == status) {
          break;
        }
        status = result.getHandshakeStatus();
        if (status == HandshakeStatus.NOT_HANDSHAKING) {
          // If that was an alert, Netty's engine throws its cause only in the next call.
          wrap(ByteBuffer.allocate(0), buffers);
        }
      }
      advanced = true;
    }
    if (status == HandshakeStatus.FINISHED && onHandshake != null) {
      Runnable finished = onHandshake;
      onHandshake = null;
      finished.run();
    }
    return advanced;
  }

  /** Adds plain bytes to what this session will send. It must have claimed the buffers. */
  void write(byte[] bytes, LinkBuffers buffers) {
    for (int at = 0; at < bytes.length; ) {
      makeRoom(1, buffers);
      int count = Math.min(bytes.length - at, buffers.plainOut.remaining());
      buffers.plainOut.put(bytes, at, count);
      at += count;
    }
  }

  /** Ends the record that is being filled, unless it has room for so many more bytes. */
  void makeRoom(int bytes, LinkBuffers buffers) {
    if (buffers.plainOut.remaining() < bytes) {
      encrypt(buffers);
    }
  }

  /** Sends all that it has in the outgoing buffers, and leaves them empty. */
  void drain(LinkBuffers buffers) {
    encrypt(buffers);
    send(buffers.encryptedOut);
  }

  private void encrypt(LinkBuffers buffers) {
    ByteBuffer plain = buffers.plainOut.flip();
    try {
      while (plain.hasRemaining()) {
        if (wrap(plain, buffers).bytesProduced() == 0) {
          throw new SSLException("TLS takes no more data");
        }
      }
    } catch (SSLException e) {
      onWriteFailure.accept(e);
    }
    plain.clear();
  }

  private SSLEngineResult wrap(ByteBuffer plain, LinkBuffers buffers) throws SSLException {
    if (buffers.encryptedOut.remaining() < LinkBuffers.RECORD_ROOM_BYTES) {
      send(buffers.encryptedOut);
    }
    return engine.wrap(plain, buffers.encryptedOut);
  }

  private void send(ByteBuffer encrypted) {
    if (encrypted.position() > 0) {
      pipe.write(encrypted.flip());
      encrypted.clear();
    }
  }

  /** Sends what it holds and the alert that says why it ends, and frees the engine. */
  void close(LinkBuffers buffers) {
    buffers.claim(this);
    encrypt(buffers);
    try {
      engine.closeOutbound();
      wrap(ByteBuffer.allocate(0), buffers);
    } catch (SSLException _) {
      // The other end then sees the socket close, and no alert.
    }
    buffers.flush();
    ReferenceCountUtil.release(engine);
  }
}
