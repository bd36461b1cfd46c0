package jigsaw.host.sim;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/** A link's two ends and the ordered streams between them. */
final class SimConnection {
  private static final long DIAL_TIMEOUT_MICROS = 5_000_000;

  private final World world;
  private final Radio radio;
  private final SimHost dialer;
  private final Machine target;
  private final byte[] binding;
  private final Direction up = new Direction(true);
  private final Direction down = new Direction(false);
  private @Nullable LinkEnd agentEnd;
  private @Nullable LinkEnd nodeEnd;

  private record Packet(long sentMicros, long dueMicros, int bytes, Runnable arrive) {}

  SimConnection(World world, Radio radio, SimHost dialer, Machine target) {
    this.world = world;
    this.radio = radio;
    this.dialer = dialer;
    this.target = target;
    binding = radio.nextBinding();
  }

  Runnable dial(Loop loop, Consumer<Link> opened, Link.Handler handler) {
    LinkEnd end = new LinkEnd(world.network(), dialer, loop, up, binding);
    agentEnd = end;
    end.hear(handler);
    world.network().connections().add(this);
    Loop.Timer timeout = loop.schedule(DIAL_TIMEOUT_MICROS, end::fail);
    up.send(
        0,
        () ->
            answer(
                () -> {
                  timeout.cancel();
                  opened.accept(end);
                }));
    return end::close;
  }

  void resume() {
    up.flow();
    down.flow();
  }

  void resetIfOn(Radio reset) {
    if (radio == reset) {
      discard();
      up.signalClose();
      down.signalClose();
    }
  }

  void closeEndsOf(SimHost host) {
    if (dialer == host) {
      up.close();
    }
    if (nodeEnd != null && nodeEnd.host() == host) {
      down.close();
    }
  }

  private void answer(Runnable opened) {
    SimHost.Acceptor acceptor = target.host().acceptor();
    if (!target.up() || acceptor == null) {
      down.close();
      return;
    }
    nodeEnd = new LinkEnd(world.network(), target.host(), acceptor.loop(), down, binding);
    nodeEnd.acceptWith(acceptor);
    down.send(0, () -> Objects.requireNonNull(agentEnd).whileOpen(opened));
  }

  private void discard() {
    world.network().connections().remove(this);
    up.discard();
    down.discard();
  }

  /** What one end has sent and the other has not yet received. */
  final class Direction {
    private final boolean fromAgent;
    private final ArrayDeque<Packet> packets = new ArrayDeque<>();
    private long lastDueMicros;
    private long heldBytes;
    private boolean discarded;

    private Direction(boolean fromAgent) {
      this.fromAgent = fromAgent;
    }

    void sendFrame(byte[] frame) {
      world.trace(frame.length);
      send(frame.length, () -> Objects.requireNonNull(receiver()).receive(frame));
    }

    /** The other end hears of it after the frames that were sent before. */
    void close() {
      send(
          -1,
          () -> {
            SimConnection.this.discard();
            signalClose();
          });
    }

    long queuedBytes() {
      return passes() ? 0 : heldBytes;
    }

    private void send(int bytes, Runnable arrive) {
      if (!discarded) {
        lastDueMicros = Math.max(lastDueMicros, world.nowMicros() + radio.nextDelayMicros());
        packets.add(new Packet(world.nowMicros(), lastDueMicros, bytes, arrive));
        heldBytes += Math.max(0, bytes);
        world.at(lastDueMicros, this::flow);
      }
    }

    private void flow() {
      while (!packets.isEmpty() && packets.peek().dueMicros <= world.stepMicros() && passes()) {
        Packet packet = packets.remove();
        heldBytes -= Math.max(0, packet.bytes);
        LinkEnd sender = fromAgent ? agentEnd : nodeEnd;
        LinkEnd receiver = receiver();
        boolean closing = packet.bytes < 0;
        if (closing || sender == null || sender.host().reached(packet.sentMicros)) {
          packet.arrive.run();
        }
        if (receiver != null && !receiver.host().alive()) {
          (fromAgent ? down : up).close(); // Its machine answers for the dead process.
        }
      }
    }

    private boolean passes() {
      Machine from = fromAgent ? dialer.machine() : target;
      Machine to = fromAgent ? target : dialer.machine();
      return radio.passes(fromAgent)
          && to.powered()
          && !world.network().isCut(from.node(), to.node());
    }

    private @Nullable LinkEnd receiver() {
      return fromAgent ? nodeEnd : agentEnd;
    }

    private void signalClose() {
      LinkEnd receiver = receiver();
      if (receiver != null) {
        receiver.whileOpen(receiver::fail);
      }
    }

    private void discard() {
      discarded = true;
      packets.clear();
      heldBytes = 0;
    }
  }
}
