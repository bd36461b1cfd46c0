package jigsaw.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.UUID;
import jigsaw.host.Loop;

/** Epoll where its native library loads, and the JDK's selectors elsewhere. */
public final class Transport {
  private static final boolean EPOLL = Epoll.isAvailable();

  private Transport() {}

  public static IoHandlerFactory ioHandlers() {
    return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static Channel newSocket() {
    return EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  /** A socket of the address's own family. */
  public static Channel newSocket(SocketAddress to) {
    return to instanceof DomainSocketAddress ? new EpollDomainSocketChannel() : newSocket();
  }

  public static ServerChannel newServerSocket(SocketAddress at) {
    return at instanceof DomainSocketAddress
        ? new EpollServerDomainSocketChannel()
        : newServerSocket();
  }

  /** A free address for callers on this machine: on Linux a Unix socket, far cheaper than TCP. */
  public static SocketAddress newLocalAddress() {
    return EPOLL
        ? new DomainSocketAddress("\0jigsaw-" + UUID.randomUUID())
        : new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  static ServerChannel newServerSocket() {
    return EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  /** The thread behind a {@link NettyHost#newLoop}, for other sockets to share. */
  public static EventLoop eventsOf(Loop loop) {
    return NettyLoop.requireSockets(loop).events();
  }

  /** Has the kernel close the socket once sent data has gone unacknowledged for so long. */
  static void limitRetransmission(Channel socket, int timeoutMs) {
    if (EPOLL) {
      socket.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, timeoutMs);
    }
  }
}
