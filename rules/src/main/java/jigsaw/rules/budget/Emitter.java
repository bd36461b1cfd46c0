package jigsaw.rules.budget;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Renumbering;

/** Events of one agent that add to a zone's second. Totals name nobody, and an Unknown must. */
record Emitter(int rule, int place, int agent, long second, long firstSeq, long lastSeq)
    implements Fact {
  /** No {@link SquadTotal} is zero, so in place of a total this says that an emitter follows. */
  static final int NO_TOTAL = 0;

  /** Above every key of a {@link SquadTotal}. */
  private static final long KEY_BIT = 1L << 62;

  static long keyOf(long second, int agent) {
    return KEY_BIT | Math.max(0, second) << 24 | agent;
  }

  @Override
  public long fromMs() {
    return second * 1000;
  }

  @Override
  public long throughMs() {
    return second * 1000 + 999;
  }

  @Override
  public long key() {
    return keyOf(second, agent);
  }

  @Override
  public Emitter merge(Fact fact) {
    Emitter other = (Emitter) fact;
    return new Emitter(
        rule,
        place,
        agent,
        second,
        Math.min(firstSeq, other.firstSeq),
        Math.max(lastSeq, other.lastSeq));
  }

  @Override
  public Fact renumbered(Renumbering to) {
    return new Emitter(to.rule(), to.place(), to.agent(agent), second, firstSeq, lastSeq);
  }

  @Override
  public void write(Columns columns, ByteWriter out) {
    columns.source.write(agent, out);
    columns.second.write(second, out);
    columns.seq.write(firstSeq, out.varint(NO_TOTAL));
    out.varint(lastSeq - firstSeq);
  }

  /** Reads what follows {@link #NO_TOTAL}. */
  static Emitter readRest(
      int rule, int place, int agent, long second, Columns columns, ByteReader in) {
    long firstSeq = columns.seq.read(in);
    return new Emitter(rule, place, agent, second, firstSeq, firstSeq + in.varint());
  }

  Emitter movedBy(long seconds) {
    return new Emitter(rule, place, agent, second + seconds, firstSeq, lastSeq);
  }
}
