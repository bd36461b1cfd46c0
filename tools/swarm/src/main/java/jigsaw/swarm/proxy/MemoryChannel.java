package jigsaw.swarm.proxy;

import io.netty.channel.AbstractChannel;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import io.netty.util.ReferenceCountUtil;
import java.net.SocketAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a stream within one thread: what is flushed here is read at the other end at once.
 * Netty's own local channel cannot share a thread with sockets.
 */
final class MemoryChannel extends AbstractChannel {
  private static final ChannelMetadata METADATA = new ChannelMetadata(false);

  private final ChannelConfig config = new DefaultChannelConfig(this);
  private final SocketAddress address;
  private final Consumer<Channel> accepted;
  private @Nullable MemoryChannel other;
  private boolean open = true;
  private boolean stalled;

  /** When it connects, {@code accepted} gets the other end. */
  MemoryChannel(SocketAddress address, Consumer<Channel> accepted) {
    super(null);
    this.address = address;
    this.accepted = accepted;
  }

  @Override
  public ChannelConfig config() {
    return config;
  }

  @Override
  public ChannelMetadata metadata() {
    return METADATA;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public boolean isActive() {
    return open && other != null;
  }

  @Override
  protected AbstractUnsafe newUnsafe() {
    return new AbstractUnsafe() {
      @Override
      public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
        if (promise.setUncancellable() && ensureOpen(promise)) {
          join();
          promise.trySuccess();
          pipeline().fireChannelActive();
        }
      }
    };
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer written) {
    for (Object bytes; other != null && (bytes = written.current()) != null; ) {
      if (!other.config.isAutoRead()) {
        stalled = true;
        return;
      }
      ReferenceCountUtil.retain(bytes);
      written.remove();
      if (other.open) {
        other.pipeline().fireChannelRead(bytes).fireChannelReadComplete();
      } else {
        ReferenceCountUtil.release(bytes);
      }
    }
  }

  @Override
  protected void doBeginRead() {
    MemoryChannel writer = other;
    if (writer != null && writer.stalled) {
      writer.stalled = false;
      eventLoop().execute(writer::flush);
    }
  }

  @Override
  protected void doClose() {
    open = false;
    MemoryChannel end = other;
    if (end != null && end.open) {
      eventLoop()
          .execute(
              () -> {
                ChannelFuture _ = end.close();
              });
    }
  }

  @Override
  protected void doDisconnect() {
    doClose();
  }

  @Override
  protected void doBind(SocketAddress local) {
    throw new UnsupportedOperationException("it has no address of its own");
  }

  @Override
  protected boolean isCompatible(EventLoop loop) {
    return true;
  }

  @Override
  protected SocketAddress localAddress0() {
    return address;
  }

  @Override
  protected SocketAddress remoteAddress0() {
    return address;
  }

  private void join() {
    MemoryChannel end = new MemoryChannel(address, accepted);
    other = end;
    end.other = this;
    ChannelFuture _ = eventLoop().register(end);
    accepted.accept(end);
  }
}
