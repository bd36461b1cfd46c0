package jigsaw.net.link;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.nio.ByteBuffer;
import jigsaw.net.NettyLoop;
import org.jspecify.annotations.Nullable;

/** Carries the encrypted bytes of one {@link Connection}. Only that connection's loop calls it. */
interface SocketPipe {
  /** How long a closing pipe goes on sending what the other end has not yet taken. */
  long LINGER_MICROS = 3_000_000;

  /** Hears a pipe, on its loop. */
  interface Reader {
    /** The direct buffer in which to put what has arrived. It always has room. */
    ByteBuffer beginRead();

    /** Takes what has been put in that buffer. It must follow each {@link #beginRead}. */
    void endRead();

    /** Nothing more can be read or written. It is never called from within {@link #write}. */
    void onEnd(@Nullable Throwable cause);
  }

  static SocketPipe of(Channel channel, NettyLoop loop, Reader reader) {
    return channel instanceof EpollSocketChannel socket
        ? new EpollPipe(socket, loop, reader)
        : new ChannelPipe(channel, loop, reader);
  }

  /** Starts to read a channel that is connected. Nothing may be written before {@code opened}. */
  void open(Runnable opened);

  /** Takes all that remains in the direct buffer, and never blocks. */
  void write(ByteBuffer bytes);

  /** What the socket has not yet taken. Any thread may call this. */
  long queuedBytes();

  /** As {@code Link.setPolled}. */
  void setPolled(boolean polled);

  /**
   * Leaves the present loop. {@code left} is the last thing to run on it, and {@code arrived} runs
   * on the target before anything is read there.
   */
  void moveTo(NettyLoop target, Runnable left, Runnable arrived);

  void close();
}
