package jigsaw.net;

import io.netty.channel.Channel;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.SocketAddress;
import jigsaw.host.Loop;

/** Epoll where its native library loads, and the JDK's selectors elsewhere. */
public final class Transport {
  private static final boolean EPOLL = Epoll.isAvailable();

  private Transport() {}

  public static IoHandlerFactory ioHandlers() {
    return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /** Epoll handles at most so many sockets in one run. Selectors handle all that are ready. */
  static IoHandlerFactory ioHandlers(int mostSockets) {
    return EPOLL
        ? EpollIoHandler.newFactory(mostSockets, DefaultSelectStrategyFactory.INSTANCE)
        : NioIoHandler.newFactory();
  }

  public static Channel newSocket() {
    return EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  public static Channel newSocket(SocketAddress to) {
    return to instanceof InProcessAddress relay ? relay.newChannel() : newSocket();
  }

  public static ServerChannel newServerSocket() {
    return EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  /** The thread behind a {@link NettyHost#newLoop}, for other sockets to share. */
  public static EventLoop eventsOf(Loop loop) {
    return NettyLoop.requireSockets(loop).events();
  }

  /** Whether the kernel waits to send lost data again. Only epoll can rule that out. */
  public static boolean mayBeBackingOff(Channel socket) {
    return !(socket instanceof EpollSocketChannel known)
        || !known.isOpen()
        || known.tcpInfo().retransmits() > 0;
  }

  /** Has the kernel close the socket once sent data has gone unacknowledged for so long. */
  public static void limitRetransmission(Channel socket, int timeoutMs) {
    if (EPOLL) {
      socket.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, timeoutMs);
    }
  }
}
