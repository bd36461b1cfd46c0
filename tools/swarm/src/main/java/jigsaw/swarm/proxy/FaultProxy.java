package jigsaw.swarm.proxy;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import jigsaw.net.InProcessAddress;
import jigsaw.net.Transport;

/** A TCP proxy on loopback, on one thread, that delays, throttles, jams and cuts. */
public final class FaultProxy implements AutoCloseable {
  private final EventLoop loop;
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
        new ServerBootstrap()
            .group(loop)
            .channelFactory((ChannelFactory<ServerChannel>) Transport::newServerSocket)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel caller) {
                    link.add(caller, target);
                  }
                })
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
            .syncUninterruptibly()
            .channel()
            .localAddress();
  }

  /** The same for callers on the proxy's own thread, who need no port and no socket to reach it. */
  @SuppressWarnings("serial")
  public InProcessAddress entrance(ProxyLink link, InetSocketAddress target) {
    return new InProcessAddress() {
      @Override
      public Channel newChannel() {
        return new MemoryChannel(this, caller -> link.add(caller, target));
      }

      @Override
      public String toString() {
        return "the fault proxy before " + target;
      }
    };
  }

  /** Closes every port and connection. */
  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
