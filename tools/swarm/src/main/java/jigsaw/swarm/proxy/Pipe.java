package jigsaw.swarm.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One way of one connection. Bytes, and at last the close, pass in order or wait. */
final class Pipe {
  private static final int PACKET_BYTES = 1460;

  /** Beyond this the pipe stops reading, and the sender's own socket fills. */
  private static final int MAX_HELD_BYTES = 256 << 10;

  /** Some bytes, or with none the close. */
  private static final class Packet {
    final byte[] bytes;
    long nanos;
    int losses;

    Packet(byte[] bytes) {
      this.bytes = bytes;
      nanos = System.nanoTime();
    }
  }

  private final EventLoop loop;
  private final Direction direction;
  private final Deque<Packet> waiting = new ArrayDeque<>(2);
  private final Deque<Packet> flying = new ArrayDeque<>(2);
  private @Nullable Channel from;
  private @Nullable Channel to;
  private @Nullable Future<?> timer;
  private long sendingUntilNanos = System.nanoTime();
  private int heldBytes;
  private boolean cut;

  Pipe(EventLoop loop, Direction direction) {
    this.loop = loop;
    this.direction = direction;
  }

  void readFrom(Channel channel) {
    from = channel;
  }

  void writeTo(Channel channel) {
    to = channel;
    pump();
  }

  /** Takes ownership of the bytes. */
  void take(ByteBuf bytes) {
    boolean idle = waiting.isEmpty() && flying.isEmpty();
    if (idle && direction.isOpen() && !direction.shapes() && to != null && to.isWritable()) {
      ChannelFuture _ = deliver(to, bytes);
      return;
    }
    while (bytes.isReadable() && !cut) {
      int length = Math.min(PACKET_BYTES, bytes.readableBytes());
      waiting.add(new Packet(ByteBufUtil.getBytes(bytes.readSlice(length))));
      hold(length);
    }
    bytes.release();
    pump();
  }

  void takeClose() {
    if (!cut) {
      waiting.add(new Packet(new byte[0]));
      pump();
    }
  }

  /** Drops whatever is in flight, and all that follows. */
  void cut() {
    cut = true;
    waiting.clear();
    flying.clear();
    hold(-heldBytes);
    pump();
  }

  /** Moves what can move now. */
  void pump() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
    if (direction.isOpen() && to != null) {
      long nowNanos = System.nanoTime();
      long waitNanos = Math.min(transmit(nowNanos), land(to, nowNanos));
      if (waitNanos != Long.MAX_VALUE && timer == null) {
        timer = loop.schedule(this::pump, waitNanos, TimeUnit.NANOSECONDS);
      }
    }
    if (from != null) {
      from.config().setAutoRead(heldBytes < MAX_HELD_BYTES);
    }
  }

  /** One packet at a time takes the link, so that its connections share it fairly. */
  private long transmit(long nowNanos) {
    while (!waiting.isEmpty()) {
      if (sendingUntilNanos > nowNanos) {
        return sendingUntilNanos - nowNanos;
      }
      Packet packet = waiting.remove();
      sendingUntilNanos = direction.transmit(packet.bytes.length, packet.nanos);
      packet.nanos = sendingUntilNanos + direction.drawDelayNanos();
      flying.add(packet);
    }
    return Long.MAX_VALUE;
  }

  private long land(Channel target, long nowNanos) {
    while (!flying.isEmpty() && target.isWritable()) {
      Packet packet = flying.getFirst();
      if (packet.nanos > nowNanos) {
        return packet.nanos - nowNanos;
      }
      if (direction.drawLoss()) {
        packet.nanos += direction.resendNanos(packet.losses++);
        continue;
      }
      flying.remove();
      hold(-packet.bytes.length);
      ChannelFuture written = deliver(target, Unpooled.wrappedBuffer(packet.bytes));
      if (packet.bytes.length == 0) {
        written.addListener(ChannelFutureListener.CLOSE);
      }
    }
    return Long.MAX_VALUE;
  }

  private ChannelFuture deliver(Channel target, ByteBuf bytes) {
    direction.carriedBytes.addAndGet(bytes.readableBytes());
    return target.writeAndFlush(bytes);
  }

  private void hold(int moreBytes) {
    heldBytes += moreBytes;
    direction.heldBytes.addAndGet(moreBytes);
  }
}
