package jigsaw.core.spec;

import java.time.Instant;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The whole windows {@code [fromMs, untilMs)} for which an operator has taken an agent out of
 * service.
 *
 * @param fromMs 0 for an agent that is stored from the start
 * @param untilMs {@link Mission#NO_END} until it is resumed
 * @param base where it resumes, dated {@code untilMs}; null if it could be anywhere
 */
public record StandDown(long fromMs, long untilMs, @Nullable Fix base) {
  public static StandDown from(long fromMs) {
    return new StandDown(fromMs, Mission.NO_END, null);
  }

  public boolean isResumed() {
    return untilMs != Mission.NO_END;
  }

  /** For a sentence that has "from" before it. */
  public String describeStart() {
    return fromMs == 0 ? "the start" : Instant.ofEpochMilli(fromMs).toString();
  }

  void write(ByteWriter out) {
    Fix.write(base, out.varint(fromMs / 1000).varint((untilMs - fromMs) / 1000));
  }

  static StandDown read(ByteReader in) {
    long fromMs = in.varint() * 1000;
    return new StandDown(fromMs, fromMs + in.varint() * 1000, Fix.read(in));
  }
}
