package jigsaw.net;

import io.netty.channel.Channel;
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

/** Epoll where its native library loads, and the JDK's selectors elsewhere. */
final class Transport {
  private static final boolean EPOLL = Epoll.isAvailable();

  private Transport() {}

  static IoHandlerFactory ioHandlers() {
    return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  static Channel newSocket() {
    return EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  static ServerChannel newServerSocket() {
    return EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  /** Has the kernel close the socket once sent data has gone unacknowledged for so long. */
  static void limitRetransmission(Channel socket, int timeoutMs) {
    if (EPOLL) {
      socket.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, timeoutMs);
    }
  }
}
