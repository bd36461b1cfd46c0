package jigsaw.swarm.proxy;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import jigsaw.net.Transport;
import org.jspecify.annotations.Nullable;

/** One proxied connection: the accepted socket, the one to the target, and a pipe each way. */
final class Relay {
  private final ProxyLink link;
  private final InetSocketAddress address;
  private final Channel caller;
  private final Pipe outward;
  private final Pipe inward;
  private @Nullable Channel target;

  Relay(ProxyLink link, InetSocketAddress address, Channel caller) {
    this.link = link;
    this.address = address;
    this.caller = caller;
    outward = new Pipe(caller.eventLoop(), link.outward);
    inward = new Pipe(caller.eventLoop(), link.inward);
    outward.readFrom(caller);
    inward.writeTo(caller);
    caller.pipeline().addLast(new End(outward, inward));
  }

  /** Acts on the link's present state. The target hears of no call while nothing passes to it. */
  void review() {
    if (target == null && link.outward.isOpen()) {
      connect();
    }
    outward.pump();
    inward.pump();
  }

  void reset() {
    outward.cut();
    inward.cut();
    abort(caller);
    if (target != null) {
      abort(target);
    }
  }

  private void connect() {
    ChannelFuture connecting =
        new Bootstrap()
            .group(caller.eventLoop())
            .channelFactory((ChannelFactory<Channel>) Transport::newSocket)
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(new End(inward, outward))
            .connect(address);
    Channel channel = connecting.channel();
    target = channel;
    connecting.addListener(
        outcome -> {
          if (outcome.isSuccess()) {
            link.reachedTarget();
            inward.readFrom(channel);
            outward.writeTo(channel);
          } else {
            ended(inward, outward);
          }
        });
  }

  /** A socket has closed: that passes on like data, and nothing more can be written to it. */
  private void ended(Pipe fromIt, Pipe toIt) {
    toIt.cut();
    fromIt.takeClose();
    if (!caller.isOpen() && (target == null || !target.isOpen())) {
      fromIt.cut();
      link.remove(this);
    }
  }

  private static void abort(Channel channel) {
    if (channel.isActive()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
    }
    ChannelFuture _ = channel.close();
  }

  private final class End extends ChannelInboundHandlerAdapter {
    private final Pipe fromIt;
    private final Pipe toIt;

    End(Pipe fromIt, Pipe toIt) {
      this.fromIt = fromIt;
      this.toIt = toIt;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      fromIt.take((ByteBuf) bytes);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      // Later, because the pipe itself may be in the middle of writing.
      context.executor().execute(toIt::pump);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      ended(fromIt, toIt);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      ChannelFuture _ = context.close();
    }
  }
}
