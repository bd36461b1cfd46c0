package jigsaw.decide.coverage;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Coverage;

/** How far each of one squad's agents has ever been sealed. Views come and go, and these stay. */
final class SealMarks {
  private final long[] seqs;

  /** It may lie ahead, while the agent is off. */
  private final long[] throughMs;

  /** How far it had been sealed when a key of it was revoked. */
  private final long[] revokedThroughMs;

  SealMarks(int agents) {
    seqs = new long[agents];
    throughMs = new long[agents];
    revokedThroughMs = new long[agents];
  }

  /** Takes the marks of the squad when it had no more agents than now. */
  void takeOver(SealMarks former) {
    System.arraycopy(former.seqs, 0, seqs, 0, former.seqs.length);
    System.arraycopy(former.throughMs, 0, throughMs, 0, former.seqs.length);
    System.arraycopy(former.revokedThroughMs, 0, revokedThroughMs, 0, former.seqs.length);
  }

  long seq(int slot) {
    return seqs[slot];
  }

  AgentSeal sealed(int slot) {
    return new AgentSeal(throughMs[slot], revokedThroughMs[slot]);
  }

  void accept(int slot, Coverage coverage, long nowMs) {
    boolean current = coverage.sealedSeq() >= seqs[slot];
    if (Math.max(coverage.sealedSeq(), coverage.strayedSeq()) > seqs[slot]
        || (current && coverage.fault() != null)) {
      // An off is over. Readers have been shown only what has passed of it.
      throughMs[slot] = Math.min(throughMs[slot], nowMs);
    }
    seqs[slot] = Math.max(seqs[slot], coverage.sealedSeq());
    throughMs[slot] =
        Math.max(
            throughMs[slot],
            current ? coverage.sealedThroughMs() : Math.min(coverage.sealedThroughMs(), nowMs));
  }

  void cut(int slot, long timeMs) {
    throughMs[slot] = Math.min(throughMs[slot], timeMs);
  }

  void revoke(int slot, long trustedMs, long nowMs) {
    revokedThroughMs[slot] = Math.max(revokedThroughMs[slot], Math.min(throughMs[slot], nowMs));
    cut(slot, trustedMs);
  }

  void write(ByteWriter out) {
    out.varint(seqs.length);
    for (int slot = 0; slot < seqs.length; slot++) {
      out.varint(seqs[slot])
          .signed(throughMs[slot] - (slot == 0 ? 0 : throughMs[slot - 1]))
          .varint(revokedThroughMs[slot]);
    }
  }

  void restore(ByteReader in) {
    int saved = in.index(seqs.length + 1);
    for (int slot = 0; slot < saved; slot++) {
      seqs[slot] = in.varint();
      throughMs[slot] = in.signed() + (slot == 0 ? 0 : throughMs[slot - 1]);
      revokedThroughMs[slot] = in.varint();
    }
  }
}
