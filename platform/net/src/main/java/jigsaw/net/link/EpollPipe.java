package jigsaw.net.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import jigsaw.net.NettyLoop;
import org.jspecify.annotations.Nullable;

/**
 * Takes the socket from a Netty channel, and reads and writes it directly. A node has thousands of
 * links that each speak about once a second, so every object on the way is a cache miss, and a
 * channel has a dozen.
 */
final class EpollPipe implements SocketPipe, EpollIoHandle {
  /** A socket that keeps filling the buffer gives way to the others after this many reads. */
  private static final int MOST_READS = 8;

  private final EpollSocketChannel channel;
  private final Socket socket;
  private final Reader reader;
  private NettyLoop loop;

  /** The set of sockets that it is in. It is in none before it opens, and while it moves. */
  private @Nullable IoEventLoop watcher;

  private @Nullable IoRegistration registration;
  private @Nullable ByteBuf unsent;
  private volatile long queuedBytes;
  private boolean polled;
  private boolean closing;

  EpollPipe(EpollSocketChannel channel, NettyLoop loop, Reader reader) {
    this.channel = channel;
    this.socket = (Socket) channel.fd();
    this.loop = loop;
    this.reader = reader;
  }

  @Override
  public void open(Runnable opened) {
    channel.config().setAutoRead(false);
    channel.deregister().addListener(_ -> loop.run(() -> arrive(opened)));
  }

  private void arrive(Runnable arrived) {
    if (socket.isOpen()) {
      watch();
    } else {
      end(null);
    }
    arrived.run();
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration ignored, IoEvent event) {
    try {
      if (unsent != null) {
        sendUnsent(unsent);
      }
      // A read also finds the end of the stream, and any error.
      for (int left = MOST_READS; left > 0 && !closing && read(); left--) {}
    } catch (IOException e) {
      end(e);
    }
  }

  /** Reads once, and says whether more is likely to be waiting. */
  private boolean read() throws IOException {
    ByteBuffer into = reader.beginRead();
    int room = into.remaining();
    int count;
    try {
      count = socket.recv(into, into.position(), into.limit());
      into.position(into.position() + Math.max(0, count));
    } finally {
      reader.endRead();
    }
    if (count < 0) {
      end(null);
    }
    return count == room;
  }

  @Override
  public void write(ByteBuffer bytes) {
    try {
      if (unsent == null && socket.isOpen()) {
        bytes.position(bytes.position() + socket.send(bytes, bytes.position(), bytes.limit()));
      }
    } catch (IOException _) {
      // The next read meets the same error, after whatever the other end said before it left.
      return;
    }
    if (bytes.hasRemaining() && socket.isOpen()) {
      boolean first = unsent == null;
      ByteBuf queue = unsent == null ? channel.alloc().directBuffer(bytes.remaining()) : unsent;
      unsent = queue.writeBytes(bytes);
      queuedBytes = queue.readableBytes();
      if (first) {
        watch();
      }
    }
  }

  private void sendUnsent(ByteBuf queue) throws IOException {
    ByteBuffer bytes = queue.nioBuffer();
    queue.skipBytes(socket.send(bytes, bytes.position(), bytes.limit()));
    queuedBytes = queue.readableBytes();
    if (queue.isReadable()) {
      queue.discardSomeReadBytes();
    } else if (closing) {
      release();
    } else {
      dropUnsent();
      watch();
    }
  }

  @Override
  public long queuedBytes() {
    return queuedBytes;
  }

  @Override
  public void setPolled(boolean on) {
    if (polled != on && !closing) {
      polled = on;
      watch();
    }
  }

  /** Joins the set of sockets that it now belongs in. What is unsent does not wait for a poll. */
  private void watch() {
    IoEventLoop wanted =
        (IoEventLoop) (polled && unsent == null ? loop.polledEvents() : loop.events());
    if (!wanted.equals(watcher)) {
      unwatch();
      // On the loop's own thread this completes at once.
      Future<IoRegistration> joining = wanted.register(this);
      watcher = wanted;
      registration = joining.getNow();
    }
    if (registration == null) {
      end(null);
      return;
    }
    EpollIoOps reads = closing ? EpollIoOps.NONE : EpollIoOps.EPOLLIN;
    try {
      registration.submit(unsent == null ? reads : reads.with(EpollIoOps.EPOLLOUT));
    } catch (UncheckedIOException e) {
      end(e.getCause());
    }
  }

  private void unwatch() {
    if (registration != null) {
      registration.cancel();
    }
    registration = null;
    watcher = null;
  }

  @Override
  public void moveTo(NettyLoop target, Runnable left, Runnable arrived) {
    unwatch();
    loop = target;
    left.run();
    target.execute(() -> arrive(arrived));
  }

  /** Netty calls this too, when the loop stops. */
  @Override
  public void close() {
    if (unsent == null || registration == null || loop.events().isShuttingDown()) {
      release();
    } else if (!closing) {
      closing = true;
      watch();
      loop.schedule(LINGER_MICROS, this::release);
    }
  }

  private void end(@Nullable Throwable cause) {
    release();
    loop.execute(() -> reader.onEnd(cause));
  }

  private void release() {
    closing = true;
    unwatch();
    dropUnsent();
    if (channel.isRegistered()) {
      ChannelFuture _ = channel.close();
      return;
    }
    try {
      socket.close();
    } catch (IOException _) {
      // Linux frees the descriptor even so.
    }
  }

  private void dropUnsent() {
    if (unsent != null) {
      unsent.release();
      unsent = null;
      queuedBytes = 0;
    }
  }
}
