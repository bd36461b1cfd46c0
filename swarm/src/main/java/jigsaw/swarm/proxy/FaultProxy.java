package jigsaw.swarm.proxy;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import jigsaw.net.Transport;

/**
 * A TCP proxy on loopback, on one thread, that delays, throttles, jams and cuts. A connection
 * belongs to a link either by the port that it calls, or by a ticket that it sends first; tickets
 * let thousands of links share one port.
 */
public final class FaultProxy implements AutoCloseable {
  private record Route(ProxyLink link, InetSocketAddress target) {}

  private final EventLoop loop;
  private final Map<Integer, Route> routes = new ConcurrentHashMap<>();
  private final SplittableRandom random;

  /** The seed fixes each link's draws of jitter and loss. */
  public FaultProxy(long seed) {
    this(
        seed,
        new SingleThreadIoEventLoop(
            null, new DefaultThreadFactory("fault-proxy", true), Transport.ioHandlers()));
  }

  /** On its callers' own thread, which spares each packet a wake-up. Closing it ends the thread. */
  public FaultProxy(long seed, EventLoop loop) {
    this.loop = loop;
    random = new SplittableRandom(seed);
  }

  public synchronized ProxyLink newLink() {
    return new ProxyLink(loop, random.split());
  }

  /** Opens a port, any free one for 0, whose connections go over the link to the target. */
  public InetSocketAddress listen(int port, ProxyLink link, InetSocketAddress target) {
    return (InetSocketAddress)
        bind(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
            caller -> link.add(caller, target));
  }

  /** Listens, on any free port for 0, for connections that begin with a {@link #ticket}. */
  public SocketAddress listenForTickets(SocketAddress address) {
    return bind(address, caller -> caller.pipeline().addLast(new TicketReader()));
  }

  /** The bytes that send a connection over the link to the target. */
  public synchronized byte[] ticket(ProxyLink link, InetSocketAddress target) {
    int number = routes.size();
    routes.put(number, new Route(link, target));
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  /** Closes every port and connection. */
  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private SocketAddress bind(SocketAddress address, Consumer<Channel> accepted) {
    Channel server =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(
                (ChannelFactory<ServerChannel>) () -> Transport.newServerSocket(address))
            .childOption(
                ChannelOption.TCP_NODELAY, address instanceof InetSocketAddress ? true : null)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel caller) {
                    accepted.accept(caller);
                  }
                })
            .bind(address)
            .syncUninterruptibly()
            .channel();
    return address instanceof InetSocketAddress ? server.localAddress() : address;
  }

  private final class TicketReader extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      if (in.readableBytes() < Integer.BYTES) {
        return;
      }
      Route route = routes.get(in.readInt());
      if (route == null) {
        in.clear();
        ChannelFuture _ = context.close();
        return;
      }
      route.link().add(context.channel(), route.target());
      context.pipeline().remove(this);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      ChannelFuture _ = context.close();
    }
  }
}
