package jigsaw.rules.separation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.Renumbering;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Mission;
import jigsaw.rules.shared.presence.Stay;

/**
 * An agent's stay at the position of an {@code off}. It has a fix there at each instant.
 *
 * @param off the position, under the number 0
 * @param stays in order. There is one, unless the agent parked there twice in one instant
 */
record Parking(int rule, int place, int agent, Leg off, List<Stay> stays) implements Fact {
  /** The first byte of its stored form, which that of no {@link Movement} has. */
  static final int FORM = 0;

  static Parking of(Rule rule, int place, int agent, Leg at, Stay stay) {
    Leg off =
        new Leg(
            0,
            at.stampMs(),
            at.fromMs(),
            at.untilMs(),
            at.latE7(),
            at.lonE7(),
            at.amslM(),
            at.wayCm(),
            at.proof(),
            false);
    return new Parking(rule.index(), place, agent, off, List.of(stay));
  }

  Parking withEach(UnaryOperator<Stay> change) {
    List<Stay> changed = new ArrayList<>(stays.size());
    stays.forEach(stay -> Stay.addTo(changed, change.apply(stay)));
    return new Parking(rule, place, agent, off, changed);
  }

  boolean hasPromise() {
    return stays.stream().anyMatch(Stay::hasPromise);
  }

  @Override
  public long fromMs() {
    return off.stampMs();
  }

  @Override
  public long throughMs() {
    return stays.getLast().toMs() - 1;
  }

  /** A hash of all that tells two apart. It is odd, and the key of a movement is even. */
  @Override
  public long key() {
    long hash = off.stampMs();
    for (long part :
        new long[] {agent, off.latE7(), off.lonE7(), Double.doubleToLongBits(off.amslM())}) {
      hash = (Long.rotateLeft(hash * 0x9E3779B97F4A7C15L, 31) + part) * 0xBF58476D1CE4E5B9L;
    }
    return hash >>> 1 | 1;
  }

  @Override
  public Parking merge(Fact fact) {
    Parking other = (Parking) fact;
    List<Stay> merged = new ArrayList<>(stays);
    other.stays.forEach(stay -> Stay.addTo(merged, stay));
    return new Parking(rule, place, agent, off.merged(other.off), merged);
  }

  @Override
  public Parking standing(LaterOrders laterOrders) {
    return withEach(stay -> stay.standing(agent, laterOrders));
  }

  @Override
  public Fact renumbered(Renumbering to) {
    return new Parking(to.rule(), to.place(), to.agent(agent), off, stays)
        .withEach(stay -> stay.vouchedIn(to.vouchedIn(agent, stay.vouchedIn())));
  }

  @Override
  public Fact promisedOnlyUntil(long timeMs) {
    return withEach(stay -> stay.promisedOnlyUntil(timeMs));
  }

  @Override
  public Parking inService(Mission mission) {
    return withEach(stay -> stay.inService(mission, agent));
  }

  @Override
  public void write(Columns columns, ByteWriter out) {
    columns.source.write(agent, out.u8(FORM));
    off.write(columns, out);
    out.list(stays, (stay, to) -> stay.write(columns, to));
  }

  /** Reads what follows {@link #FORM}. */
  static Parking read(int rule, int place, Columns columns, ByteReader in) {
    int agent = columns.source.readIndex(in);
    Leg off = Leg.read(columns, in);
    List<Stay> stays = in.list(from -> Stay.read(columns, from));
    if (stays.isEmpty()) {
      throw new MalformedException("a parked agent has no stay");
    }
    return new Parking(rule, place, agent, off, stays);
  }
}
