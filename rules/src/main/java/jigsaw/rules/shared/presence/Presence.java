package jigsaw.rules.shared.presence;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.filter.Narrowing;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.Near;
import jigsaw.core.report.Renumbering;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/**
 * Some of one agent's stays in one cell, in order of their ends. They are whole, whatever the
 * cell's hours and permits, since an agent's early return must find the stay that it cuts short.
 *
 * @param changeNumber see {@link Rule#changeNumberFor}
 */
record Presence(int rule, int place, int agent, List<Stay> stays, int changeNumber)
    implements Fact {
  private static final int RUN_BITS = 10;
  private static final int AGENT_BITS = 24;

  static Presence of(Rule rule, int cell, int agent, List<Stay> stays) {
    return new Presence(rule.index(), cell, agent, stays, rule.changeNumberFor(cell));
  }

  /** From when the agent has a roster row that the version lacked, or {@link Mission#NO_END}. */
  static long amendedFromMs(int agent, LaterOrders laterOrders, int changeNumber) {
    long outdatedMs = laterOrders.outdatedFromMs(changeNumber);
    return outdatedMs == Mission.NO_END
        ? outdatedMs
        : laterOrders.mission().rosterHistory(agent).rowAt(outdatedMs - 1).untilMs();
  }

  Presence with(List<Stay> others) {
    return new Presence(rule, place, agent, others, changeNumber);
  }

  @Override
  public Fact under(int version) {
    return new Presence(rule, place, agent, stays, LaterOrders.restated(changeNumber, version));
  }

  @Override
  public long fromMs() {
    long fromMs = Mission.NO_END;
    for (Stay stay : stays) {
      fromMs = Math.min(fromMs, stay.fromMs());
    }
    return fromMs;
  }

  @Override
  public long throughMs() {
    return stays.isEmpty() ? Mission.NO_END : stays.getLast().toMs() - 1;
  }

  @Override
  public long firstThroughMs() {
    return stays.isEmpty() ? Mission.NO_END : stays.getFirst().toMs() - 1;
  }

  @Override
  public long key() {
    // Coalescing stays within a run of numbers, so no fact outgrows a report.
    long run = stays.isEmpty() ? 0 : stays.getFirst().firstSeq() >>> RUN_BITS;
    // Those of different versions stay apart. Only a few can be on their way at once.
    return (changeNumber == LaterOrders.NOT_STATED ? run : run << 4 | (changeNumber & 15))
            << AGENT_BITS
        | agent;
  }

  @Override
  public Fact merge(Fact other) {
    List<Stay> merged = new ArrayList<>(stays);
    ((Presence) other).stays.forEach(stay -> Stay.addTo(merged, stay));
    return new Presence(
        rule, place, agent, merged, Math.max(changeNumber, ((Presence) other).changeNumber));
  }

  @Override
  public @Nullable Fact standing(LaterOrders laterOrders) {
    long amendedMs = amendedFromMs(agent, laterOrders, changeNumber);
    if (amendedMs != Mission.NO_END && throughMs() >= amendedMs) {
      List<Stay> earlier = Stay.before(amendedMs, stays);
      return earlier.isEmpty() ? null : with(earlier).standing(laterOrders);
    }
    for (Stay stay : stays) {
      if (!stay.standing(agent, laterOrders).equals(stay)) {
        List<Stay> left = new ArrayList<>();
        stays.forEach(each -> Stay.addTo(left, each.standing(agent, laterOrders)));
        return with(left);
      }
    }
    return this;
  }

  @Override
  public Fact renumbered(Renumbering to) {
    return new Presence(
        to.rule(),
        to.place(),
        to.agent(agent),
        each(stay -> stay.vouchedIn(to.vouchedIn(agent, stay.vouchedIn()))),
        LaterOrders.restated(changeNumber, LaterOrders.ANY_VERSION));
  }

  @Override
  public Fact promisedOnlyUntil(long timeMs) {
    return throughMs() < timeMs ? this : with(each(stay -> stay.promisedOnlyUntil(timeMs)));
  }

  @Override
  public Fact inService(Mission mission) {
    return with(each(stay -> stay.inService(mission, agent)));
  }

  /**
   * A promise that the rows cut goes as a near fact. The other region cuts that by its own copy of
   * them, and it proves nothing if the copy is wrong.
   */
  @Override
  public List<Fact> countedByRoster(Narrowing narrowing) {
    List<Stay> counted = new ArrayList<>();
    List<Stay> promised = new ArrayList<>();
    for (Stay stay : stays) {
      RangeSet times = narrowing.timesByRoster(agent, place, stay.fromMs(), stay.toMs() - 1);
      if (times.containsAll(stay.fromMs(), stay.toMs() - 1)) {
        Stay.addTo(counted, stay);
        continue;
      }
      if (times.nextPresent(stay.provedToMs()) < stay.toMs()) {
        Stay.addTo(promised, stay.promised());
      }
      times = times.within(0, stay.provedToMs() - 1);
      for (int i = 0; i < times.rangeCount(); i++) {
        Stay.addTo(counted, stay.cutTo(times.first(i), times.last(i) + 1));
      }
    }
    List<Fact> facts = new ArrayList<>();
    if (!counted.isEmpty()) {
      facts.add(with(counted));
    }
    if (!promised.isEmpty()) {
      facts.add(new Near(with(promised)));
    }
    return facts;
  }

  /** With each stay that much longer at its end, or if it is negative at its start. */
  Presence stretchedBy(long ms) {
    return with(each(stay -> stay.stretchedBy(ms)));
  }

  private List<Stay> each(UnaryOperator<Stay> change) {
    List<Stay> changed = new ArrayList<>(stays.size());
    stays.forEach(stay -> Stay.addTo(changed, change.apply(stay)));
    return changed;
  }

  @Override
  public void write(Columns columns, ByteWriter out) {
    columns.source.write(agent, out);
    out.list(stays, (stay, to) -> stay.write(columns, to));
    if (changeNumber != LaterOrders.NOT_STATED) {
      out.varint(changeNumber);
    }
  }
}
