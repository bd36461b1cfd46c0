package jigsaw.net.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import jigsaw.host.Loop;
import jigsaw.net.NettyLoop;

/**
 * A pipe through any Netty channel: a socket where there is no epoll, or a relay in this process.
 * It is never polled.
 */
final class ChannelPipe extends SimpleChannelInboundHandler<ByteBuf> implements SocketPipe {
  private final Channel channel;
  private final Reader reader;
  private final AtomicLong queuedBytes = new AtomicLong();
  private NettyLoop loop;

  ChannelPipe(Channel channel, NettyLoop loop, Reader reader) {
    this.channel = channel;
    this.loop = loop;
    this.reader = reader;
  }

  @Override
  public void open(Runnable opened) {
    channel.pipeline().addLast(this);
    loop.execute(opened);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
    while (in.isReadable()) {
      ByteBuffer into = reader.beginRead();
      in.readBytes(into.limit(into.position() + Math.min(into.remaining(), in.readableBytes())));
      reader.endRead();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    loop.execute(() -> reader.onEnd(null));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    loop.execute(() -> reader.onEnd(cause));
  }

  @Override
  public void write(ByteBuffer bytes) {
    int count = bytes.remaining();
    ChannelFuture written =
        channel.writeAndFlush(channel.alloc().directBuffer(count).writeBytes(bytes));
    if (!written.isDone()) {
      queuedBytes.addAndGet(count);
      written.addListener(_ -> queuedBytes.addAndGet(-count));
    }
  }

  @Override
  public long queuedBytes() {
    return queuedBytes.get();
  }

  @Override
  public void setPolled(boolean polled) {}

  @Override
  public void moveTo(NettyLoop target, Runnable left, Runnable arrived) {
    channel
        .deregister()
        .addListener(
            _ -> {
              loop = target;
              left.run();
              target.events().register(channel).addListener(_ -> target.run(arrived));
            });
  }

  @Override
  public void close() {
    if (queuedBytes.get() == 0) {
      closeNow();
    } else {
      Loop.Timer linger = loop.schedule(LINGER_MICROS, this::closeNow);
      channel
          .writeAndFlush(Unpooled.EMPTY_BUFFER)
          .addListener(
              _ -> {
                linger.cancel();
                closeNow();
              });
    }
  }

  private void closeNow() {
    ChannelFuture _ = channel.close();
  }
}
