package jigsaw.summary.seal;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.report.Disproof;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.StandDowns;
import jigsaw.summary.doubts.StoredEvents;
import org.jspecify.annotations.Nullable;

/**
 * A point in an agent's log at which a marker may seal it: the end of a window's events.
 *
 * @param last the event before it, or null at the log's start
 */
public record Boundary(
    @Nullable Event last, byte[] digest, @Nullable Fix anchor, Disproof disproof) {
  public long seq() {
    return last == null ? 0 : last.seq();
  }

  long timeMs() {
    return last == null ? 0 : last.timeMs();
  }

  /** When the off ends that is its last event; otherwise 0. A stand-down ends one too. */
  long offUntilMs(StandDowns standDowns) {
    return last != null && last.type() == EventType.OFF
        ? Math.min(last.value(), standDowns.promiseEndMs(last.timeMs()))
        : 0;
  }

  /** It may have been saved before the order that cuts its off short. */
  @Nullable Fix anchor(StandDowns standDowns) {
    return anchor == null || last == null || last.type() != EventType.OFF
        ? anchor
        : anchor.heldOnlyUntil(standDowns.promiseEndMs(last.timeMs()));
  }

  void write(ByteWriter out) {
    StoredEvents.writeOptional(last, out);
    disproof.write(out.raw(digest));
    Fix.write(anchor, out);
  }

  static Boundary read(ByteReader in) {
    Event last = StoredEvents.readOptional(in);
    byte[] digest = in.raw(DigestChain.BYTES);
    Disproof disproof = Disproof.read(in);
    return new Boundary(last, digest, Fix.read(in), disproof);
  }
}
