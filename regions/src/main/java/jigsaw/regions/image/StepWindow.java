package jigsaw.regions.image;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import jigsaw.schema.image.ImageReply;
import jigsaw.schema.image.ImageStep;

/**
 * The steps of one session that the keeper has yet to take. A step is sent again only once a later
 * message has been answered without it, so a narrow link carries nothing twice.
 */
final class StepWindow {
  private static final int MOST_BYTES = 8 << 20;
  private static final int MOST_STEPS = 16;

  private static final class Sent {
    final ImageStep.Builder step;
    final int bytes;
    long serial;

    Sent(ImageStep.Builder step) {
      this.step = step;
      bytes = step.build().getSerializedSize();
    }
  }

  private final long session;
  private final Consumer<ImageStep> link;
  private final Deque<Sent> open = new ArrayDeque<>();
  private long steps;
  private long serial;

  StepWindow(long session, Consumer<ImageStep> link) {
    this.session = session;
    this.link = link;
  }

  long session() {
    return session;
  }

  boolean isEmpty() {
    return open.isEmpty();
  }

  boolean hasRoom() {
    return open.size() < MOST_STEPS
        && open.stream().mapToInt(sent -> sent.bytes).sum() < MOST_BYTES;
  }

  void add(ImageStep.Builder step) {
    open.add(new Sent(step.setSession(session).setNumber(++steps)));
    send(open.getLast());
  }

  void probe() {
    link.accept(ImageStep.newBuilder().setSession(session).setSerial(++serial).build());
  }

  /** Returns whether the keeper has come further. */
  boolean hear(ImageReply reply) {
    boolean further = open.removeIf(sent -> sent.step.getNumber() <= reply.getTaken());
    if (!open.isEmpty() && open.getFirst().serial < reply.getSerial()) {
      open.forEach(this::send);
    }
    return further;
  }

  private void send(Sent sent) {
    sent.serial = ++serial;
    link.accept(sent.step.setSerial(serial).build());
  }
}
