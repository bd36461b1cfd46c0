package jigsaw.net.link;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.Link;
import jigsaw.net.NettyLoop;
import org.jspecify.annotations.Nullable;

/**
 * Frames over one TLS socket, used on one loop at a time. What arrives takes three steps, all in
 * the loop's {@link LinkBuffers}: the {@link SocketPipe} reads it, the {@link TlsSession} decrypts
 * it, and {@link Framing} finds the frames. What is sent takes them in reverse.
 */
final class Connection implements Link, SocketPipe.Reader, Framing.Sink {
  /** Senders watch {@link #queuedBytes}. One that lets it grow this far loses the connection. */
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  private final Channel channel;
  private final SocketPipe pipe;
  private final Framing framing = new Framing();
  private @Nullable TlsSession tls;
  private volatile NettyLoop loop;
  private volatile long heardNanos;
  private Handler handler;
  private Runnable afterClose = () -> {};
  private int maxFrameBytes = Greeting.MAX_FIRST_FRAME_BYTES;
  private byte[] binding = {};
  private @Nullable List<byte[]> readWhileMoving;
  private boolean closed;

  Connection(Channel channel, NettyLoop loop, Handler handler) {
    this.channel = channel;
    this.loop = loop;
    this.handler = handler;
    this.pipe = SocketPipe.of(channel, loop, this);
  }

  /** Begins TLS on a channel that is connected. Frames may be sent from {@code onHandshake} on. */
  void start(SslContext context, Runnable onHandshake) {
    if (closed) {
      return;
    }
    TlsSession session =
        new TlsSession(
            context.newEngine(channel.alloc()),
            pipe,
            onHandshake,
            failure -> loop.execute(() -> onEnd(failure)));
    tls = session;
    pipe.open(
        () -> {
          try {
            if (!closed) {
              session.begin(LinkBuffers.of(loop));
            }
          } catch (SSLException e) {
            onEnd(e);
          }
        });
  }

  /** It is only for the socket's addresses and options. */
  Channel channel() {
    return channel;
  }

  /** What the handshake has established. */
  SSLSession tlsDetails() {
    return Objects.requireNonNull(tls).details();
  }

  NettyLoop loop() {
    return loop;
  }

  @Override
  public boolean isOpen() {
    return !closed;
  }

  @Override
  public int maxFrameBytes() {
    return maxFrameBytes;
  }

  /** Ends the opening exchange, during which only a small frame is taken. */
  void establish(Greeting greeting, int newMaxFrameBytes) {
    binding = greeting.challenge();
    maxFrameBytes = newMaxFrameBytes;
  }

  void handOver(Handler newHandler) {
    handler = newHandler;
  }

  /** Runs the action when the connection closes, whichever end closes it. */
  void afterClose(Runnable action) {
    afterClose = action;
  }

  /**
   * Carries on at another loop. There {@code arrive} gives the handler for all later frames; it is
   * not called if the connection breaks on the way.
   */
  void moveTo(NettyLoop target, Supplier<Handler> arrive) {
    if (readWhileMoving != null) {
      return;
    }
    List<byte[]> frames = new ArrayList<>();
    readWhileMoving = frames;
    Runnable resume =
        () -> {
          readWhileMoving = null;
          if (!closed) {
            takeHandler(arrive);
            frames.forEach(frame -> take(frame, 0, frame.length, false));
          }
        };
    // The read that is under way must first be finished, in this loop's buffers.
    loop.execute(
        () -> {
          if (!closed) {
            flush();
            pipe.moveTo(target, () -> loop = target, resume);
          }
        });
  }

  @Override
  public void setPolled(boolean on) {
    pipe.setPolled(on);
  }

  @Override
  public void send(byte[] frame) {
    append(frame);
    LinkBuffers.of(loop).flushLater();
  }

  /** Adds a frame that leaves by the next {@link #flush}. */
  void append(byte[] frame) {
    if (closed) {
      return;
    }
    LinkBuffers buffers = LinkBuffers.of(loop);
    TlsSession session = Objects.requireNonNull(tls);
    buffers.claim(session);
    session.makeRoom(Framing.MAX_HEADER_BYTES, buffers);
    Framing.writeHeader(frame.length, buffers.plainOut);
    session.write(frame, buffers);
    if (pipe.queuedBytes() > MAX_QUEUED_BYTES) {
      loop.execute(() -> refuse("it has stopped reading"));
    }
  }

  void flush() {
    LinkBuffers buffers = LinkBuffers.of(loop);
    if (tls != null && buffers.isClaimedBy(tls)) {
      buffers.flush();
    }
  }

  /** Any thread may call this. */
  @Override
  public long queuedBytes() {
    return pipe.queuedBytes();
  }

  /** How long ago it last read anything. Any thread may call this, once it has read. */
  long silentMs() {
    return (loop.monotonicNanos() - heardNanos) / 1_000_000;
  }

  @Override
  public byte[] binding() {
    return binding.clone();
  }

  @Override
  public void close() {
    if (isOnOwnLoop(this::close) && !closed) {
      closed = true;
      if (tls != null) {
        tls.close(LinkBuffers.of(loop));
      }
      pipe.close();
      afterClose.run();
    }
  }

  /** A task that was meant for the connection's loop may find that it has moved, and follows it. */
  private boolean isOnOwnLoop(Runnable task) {
    NettyLoop own = loop;
    if (own.events().inEventLoop()) {
      return true;
    }
    own.execute(task);
    return false;
  }

  /** Closes the connection, logs why, and tells the handler. */
  void refuse(String cause) {
    if (!closed) {
      BadInputLog.log(closingMessage(), cause);
      breakOff();
    }
  }

  /** Closes the connection and tells the handler. */
  void breakOff() {
    if (isOnOwnLoop(this::breakOff) && !closed) {
      close();
      loop.run(handler::onClose);
    }
  }

  @Override
  public ByteBuffer beginRead() {
    LinkBuffers buffers = LinkBuffers.of(loop);
    buffers.setReading(true);
    Objects.requireNonNull(tls).restorePartial(buffers.encryptedIn.clear());
    return buffers.encryptedIn;
  }

  @Override
  public void endRead() {
    LinkBuffers buffers = LinkBuffers.of(loop);
    TlsSession session = Objects.requireNonNull(tls);
    buffers.encryptedIn.flip();
    heardNanos = loop.monotonicNanos();
    try {
      int count = 0;
      while (!closed && (count = session.decrypt(buffers)) >= 0) {
        framing.read(buffers.frames, count, this);
      }
      if (count == TlsSession.ENDED) {
        breakOff();
      } else if (!closed) {
        session.keepPartial(buffers.encryptedIn);
      }
    } catch (MalformedException e) {
      refuse(String.valueOf(e.getMessage()));
    } catch (SSLException | RuntimeException | Error e) {
      onEnd(e);
    } finally {
      buffers.setReading(false);
    }
  }

  @Override
  public void onEnd(@Nullable Throwable cause) {
    if (cause instanceof Error) {
      loop.fail(cause);
    }
    // A reset is an ordinary end; TLS that fails is worth a line.
    boolean reset = cause instanceof IOException && !(cause instanceof SSLException);
    if (cause != null && !closed && !reset) {
      BadInputLog.log(closingMessage(), cause);
    }
    breakOff();
  }

  @Override
  public void take(byte[] bytes, int offset, int length, boolean shared) {
    try {
      if (readWhileMoving != null) {
        readWhileMoving.add(Arrays.copyOfRange(bytes, offset, offset + length));
      } else if (shared && !closed) {
        handler.onFrame(bytes, offset, length);
      } else if (!closed) {
        handler.onFrame(bytes);
      }
    } catch (RuntimeException | Error e) {
      onHandlerFailure(e);
    }
  }

  private void takeHandler(Supplier<Handler> arrive) {
    try {
      handler = arrive.get();
    } catch (RuntimeException | Error e) {
      onHandlerFailure(e);
    }
  }

  private void onHandlerFailure(Throwable cause) {
    if (cause instanceof MalformedException) {
      refuse(String.valueOf(cause.getMessage()));
    } else {
      loop.fail(cause);
    }
  }

  private String closingMessage() {
    return "Closed the connection of "
        + channel.localAddress()
        + " with "
        + channel.remoteAddress();
  }
}
