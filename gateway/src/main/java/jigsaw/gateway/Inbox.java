package jigsaw.gateway;

import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages from the broker's thread to the agents' loop, in batches. It holds a bounded
 * number of bytes until they are acknowledged, and beyond that leaves messages at the broker.
 */
final class Inbox {
  private static final int ROOM_BYTES = 32 << 20;

  /** Each message counts this much beside its own bytes, which also bounds their number. */
  private static final int OVERHEAD_BYTES = 2048;

  /** The agents' links get a turn after so many messages. */
  private static final int MOST_IN_A_TURN = 256;

  private static final long RETRY_MICROS = 10_000;

  /** Takes the messages, on the loop. */
  interface Reader {
    /** False while a disk is too far behind. */
    boolean isReady();

    /** The message is null if it is too long to be read. */
    void take(String topic, byte @Nullable [] message, long arrivedSteadyMs);

    /** Runs the task once all that has been taken is durable. */
    void whenSynced(Runnable task);
  }

  private record Arrival(Mqtt5Publish message, int bytes, long steadyMs) {
    int costBytes() {
      return Math.min(bytes + OVERHEAD_BYTES, ROOM_BYTES / 2);
    }
  }

  private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();
  private final Semaphore room = new Semaphore(ROOM_BYTES);
  private final AtomicBoolean awake = new AtomicBoolean();
  private final Loop loop;
  private final LongSupplier steadyMs;
  private final Reader reader;

  Inbox(Loop loop, LongSupplier steadyMs, Reader reader) {
    this.loop = loop;
    this.steadyMs = steadyMs;
    this.reader = reader;
  }

  /** On the broker's thread. It blocks while there is no room. */
  void add(Mqtt5Publish message) {
    int bytes = message.getPayload().map(ByteBuffer::remaining).orElse(0);
    Arrival arrival = new Arrival(message, bytes, steadyMs.getAsLong());
    room.acquireUninterruptibly(arrival.costBytes());
    arrivals.add(arrival);
    wake();
  }

  private void wake() {
    if (!awake.get() && awake.compareAndSet(false, true)) {
      loop.execute(this::takeSome);
    }
  }

  private void takeSome() {
    if (!reader.isReady()) {
      loop.schedule(RETRY_MICROS, this::takeSome);
      return;
    }
    List<Arrival> taken = new ArrayList<>();
    for (Arrival next; taken.size() < MOST_IN_A_TURN && (next = arrivals.poll()) != null; ) {
      boolean fits = next.bytes <= ServedRobot.MAX_MESSAGE_BYTES;
      reader.take(
          next.message.getTopic().toString(),
          fits ? next.message.getPayloadAsBytes() : null,
          next.steadyMs);
      taken.add(next);
    }
    reader.whenSynced(() -> acknowledge(taken));
    if (taken.size() == MOST_IN_A_TURN) {
      loop.schedule(0, this::takeSome);
    } else {
      awake.set(false);
      if (!arrivals.isEmpty()) {
        wake();
      }
    }
  }

  private void acknowledge(List<Arrival> synced) {
    int bytes = 0;
    for (Arrival arrival : synced) {
      arrival.message.acknowledge();
      bytes += arrival.costBytes();
    }
    room.release(bytes);
  }
}
