package jigsaw.rules.budget;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.EventView;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Near;
import jigsaw.core.rule.Rule;
import org.agrona.collections.Long2LongHashMap;

/**
 * Adds up what one squad emits just outside each zone, and names the emitters for an Unknown: those
 * of large emissions, and one more for each zone and window.
 */
final class NearEmissions {
  private static final int MOST_NAMED_EACH_SECOND = 8;

  private final Rule rule;
  private final int squad;
  private final FoldSink sink;
  private final Tallies outside = new Tallies();

  /** By zone, the last window with a name. Forgetting it only costs a report. */
  private final Long2LongHashMap namedInside = new Long2LongHashMap(-1);

  private final Long2LongHashMap namedOutside = new Long2LongHashMap(-1);

  NearEmissions(Rule rule, int squad, FoldSink sink) {
    this.rule = rule;
    this.squad = squad;
    this.sink = sink;
  }

  /** Takes an emit inside the tally's zone, which the tally has just counted. */
  void counted(int agent, EventView emit, Tallies.Tally tally) {
    name(agent, emit, tally, namedInside);
  }

  /** Counts an emit just outside the zone. */
  void count(int agent, EventView emit, int zone) {
    Tallies.Tally tally = outside.add(zone, agent, emit, rule.filter().amountOf(emit));
    sink.fact(
        new Near(
            new SquadTotal(
                rule.index(),
                zone,
                squad,
                tally.second,
                tally.total,
                0,
                rule.changeNumberFor(zone))));
    name(agent, emit, tally, namedOutside);
  }

  private void name(int agent, EventView emit, Tallies.Tally tally, Long2LongHashMap named) {
    boolean wanted =
        TotalSummary.isLarge(rule, emit, tally.zone) && tally.agents() <= MOST_NAMED_EACH_SECOND;
    if (tally.total == rule.filter().amountOf(emit)) {
      long window = rule.mission().windowOf(emit.timeMs());
      wanted |= window != named.put(tally.zone, window);
    }
    if (wanted) {
      sink.fact(
          new Near(
              new Emitter(rule.index(), tally.zone, agent, tally.second, emit.seq(), emit.seq())));
    }
  }

  long startOfLatest(int count) {
    return outside.startOfLatest(count);
  }

  void forgetBefore(long second) {
    outside.forgetEventsBefore(second);
    outside.forgetBefore(second);
  }

  void write(ByteWriter out) {
    outside.write(out);
  }

  void restore(ByteReader in) {
    outside.restore(in);
  }
}
