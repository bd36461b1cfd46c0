package jigsaw.host.sim;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.Link;
import jigsaw.host.Loop;

/** One end of a {@link SimConnection}. It hands what arrives to its loop, in order. */
final class LinkEnd implements Link {
  private final Network network;
  private final SimHost host;
  private final SimConnection.Direction outgoing;
  private final byte[] binding;
  private final ArrayDeque<Runnable> inbox = new ArrayDeque<>();
  private Loop loop;
  private Consumer<byte[]> onFrame = frame -> {};
  private Runnable onClose = () -> {};
  private boolean stepQueued;
  private boolean polled;
  private boolean closed;

  LinkEnd(
      Network network, SimHost host, Loop loop, SimConnection.Direction outgoing, byte[] binding) {
    this.network = network;
    this.host = host;
    this.loop = loop;
    this.outgoing = outgoing;
    this.binding = binding;
  }

  @Override
  public void send(byte[] frame) {
    if (frame.length > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(frame.length + " bytes are too many for a frame");
    }
    if (!closed) {
      outgoing.sendFrame(frame);
    }
  }

  @Override
  public long queuedBytes() {
    return outgoing.queuedBytes();
  }

  @Override
  public byte[] binding() {
    return binding.clone();
  }

  @Override
  public void setPolled(boolean on) {
    polled = on;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      outgoing.close();
    }
  }

  SimHost host() {
    return host;
  }

  void hear(Handler handler) {
    onFrame = frame -> lend(frame, handler);
    onClose = handler::onClose;
  }

  /**
   * As a real link does, it overwrites the bytes afterwards, which shows a handler that keeps them.
   */
  private static void lend(byte[] frame, Handler handler) {
    byte[] lent = new byte[frame.length + 2];
    System.arraycopy(frame, 0, lent, 1, frame.length);
    handler.onFrame(lent, 1, frame.length);
    Arrays.fill(lent, (byte) -1);
  }

  void acceptWith(SimHost.Acceptor acceptor) {
    Function<byte[], Loop> loopFor = acceptor.loopFor();
    if (loopFor == null) {
      whileOpen(() -> hear(acceptor.accept().apply(this, new byte[0])));
      return;
    }
    onFrame =
        first -> {
          loop = loopFor.apply(first);
          inbox.addFirst(() -> hear(acceptor.accept().apply(this, first)));
        };
  }

  void receive(byte[] frame) {
    whileOpen(() -> onFrame.accept(frame));
  }

  /** Closes the link and tells the handler. */
  void fail() {
    if (!closed) {
      close();
      onClose.run();
    }
  }

  /** Runs the step on this end's loop, after earlier ones, unless the link is closed by then. */
  void whileOpen(Runnable step) {
    inbox.add(step);
    if (!stepQueued) {
      queueStep();
    }
  }

  private void queueStep() {
    stepQueued = true;
    if (polled && loop instanceof SimLoop poller) {
      poller.whenPolled(this::step);
    } else {
      loop.execute(this::step);
    }
  }

  private void step() {
    Runnable next = inbox.remove();
    try {
      if (!closed) {
        next.run();
      }
    } catch (MalformedException malformed) {
      network.refused(malformed);
      fail();
    }
    stepQueued = false;
    if (!inbox.isEmpty()) {
      queueStep();
    }
  }
}
