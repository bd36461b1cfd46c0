package jigsaw.net.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.Link;
import jigsaw.net.NettyLoop;
import org.jspecify.annotations.Nullable;

/** Frames over one TLS socket, used on one loop at a time. */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> implements Link {
  /** Senders watch {@link #queuedBytes}. One that lets it grow this far loses the connection. */
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  private final Channel channel;
  private final Framing framing = new Framing();
  private final Runnable flushTask = this::flush;
  private volatile NettyLoop loop;
  private Handler handler;
  private int maxFrameBytes = Greeting.MAX_FIRST_FRAME_BYTES;
  private byte[] binding = {};
  private @Nullable ByteBuf unflushed;
  private @Nullable List<byte[]> readWhileMoving;

  /** Only its loop writes it. */
  private volatile long queuedBytes;

  private boolean polled;

  /** Whether it is on its way between its loop's two sets of sockets, and cannot write. */
  private boolean switching;

  private boolean closed;

  Connection(Channel channel, NettyLoop loop, Handler handler) {
    this.channel = channel;
    this.loop = loop;
    this.handler = handler;
  }

  /**
   * The buffers for reading frames of up to that size. Netty's own shrink to 64 bytes between small
   * frames, and then take several calls to read a larger one.
   */
  static RecvByteBufAllocator readBuffers(int maxFrameBytes) {
    int least = Math.clamp(maxFrameBytes / 256, 1 << 10, 32 << 10);
    return new AdaptiveRecvByteBufAllocator(least, 2 * least, 64 << 10);
  }

  Channel channel() {
    return channel;
  }

  NettyLoop loop() {
    return loop;
  }

  boolean isOpen() {
    return !closed;
  }

  /** Ends the opening exchange, during which only a small frame is taken. */
  void establish(Greeting greeting, int newMaxFrameBytes) {
    binding = greeting.challenge();
    maxFrameBytes = newMaxFrameBytes;
  }

  void handOver(Handler newHandler) {
    handler = newHandler;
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
            frames.forEach(this::deliverFrame);
          }
        };
    channel
        .deregister()
        .addListener(
            _ -> {
              loop = target;
              target.events().register(channel).addListener(_ -> target.run(resume));
            });
  }

  @Override
  public void setPolled(boolean on) {
    polled = on;
    EventLoop wanted = polled ? loop.polledEvents() : loop.events();
    if (closed || switching || channel.eventLoop().equals(wanted)) {
      return;
    }
    switching = true;
    channel
        .deregister()
        .addListener(_ -> wanted.register(channel).addListener(_ -> loop.run(this::endSwitch)));
  }

  private void endSwitch() {
    switching = false;
    // Also what the socket had not taken before.
    channel.flush();
    flush();
    if (closed) {
      ChannelFuture _ = channel.close();
    }
    setPolled(polled);
  }

  @Override
  public void send(byte[] frame) {
    if (closed) {
      return;
    }
    if (unflushed == null) {
      loop.execute(flushTask);
    }
    append(frame);
  }

  /** Adds a frame that leaves at the next {@link #flush}. */
  void append(byte[] frame) {
    if (unflushed == null) {
      unflushed = channel.alloc().directBuffer(Framing.MAX_HEADER_BYTES + frame.length);
    }
    int before = unflushed.readableBytes();
    Framing.write(frame, unflushed);
    countQueued(unflushed.readableBytes() - before);
  }

  void flush() {
    ByteBuf bytes = unflushed;
    if (bytes == null || switching) {
      return;
    }
    unflushed = null;
    int count = bytes.readableBytes();
    ChannelFuture written = channel.writeAndFlush(bytes);
    if (written.isDone()) {
      countQueued(-count);
    } else {
      written.addListener(_ -> countQueued(-count));
    }
    if (queuedBytes > MAX_QUEUED_BYTES) {
      refuse("it has stopped reading");
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
  private void countQueued(long bytes) {
    queuedBytes += bytes;
  }

  /** Any thread may call this. */
  @Override
  public long queuedBytes() {
    return queuedBytes;
  }

  @Override
  public byte[] binding() {
    return binding.clone();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      if (!switching) {
        flush();
        ChannelFuture _ = channel.close();
      }
    }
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
    if (!closed) {
      close();
      loop.run(handler::onClose);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
    try {
      byte[] frame;
      while (!closed && (frame = framing.read(in, maxFrameBytes)) != null) {
        if (readWhileMoving == null) {
          deliverFrame(frame);
        } else {
          readWhileMoving.add(frame);
        }
      }
    } catch (MalformedException e) {
      refuse(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    breakOff();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error) {
      loop.fail(cause);
    }
    // A reset is an ordinary end; TLS that fails is worth a line.
    boolean reset = cause instanceof IOException && !(cause instanceof SSLException);
    if (!closed && !reset) {
      BadInputLog.log(closingMessage(), cause);
    }
    breakOff();
  }

  private void deliverFrame(byte[] frame) {
    try {
      if (!closed) {
        handler.onFrame(frame);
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
