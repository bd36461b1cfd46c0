package jigsaw.rules.sequence;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Columns;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Near;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Summary;
import jigsaw.core.rule.Urgency;
import jigsaw.core.rule.Watch;
import org.jspecify.annotations.Nullable;

/** Notes the seconds in which each step was taken at a place. */
record StepSummary(Rule rule, StepFilter steps) implements Summary {
  /** A lag gives a copy of each deed for each of its seconds. */
  private static final long LONGEST_LAG_MS = 60_000;

  /** The most by which the last step's second may follow the first's. */
  long spanS() {
    return rule.spec().withinMs() / 1000;
  }

  @Override
  public long lastAffectedMs(long pieceMs) {
    return pieceMs / 1000 * 1000 + rule.withinMs() - 1;
  }

  /** The kind is the set of steps, and the amount the number of events. */
  @Override
  public DoubtTerms.Unplaced weigh(EventView piece) {
    return new DoubtTerms.Unplaced(steps.matching(piece), 1);
  }

  @Override
  public long owedFromMs(long changeMs) {
    return changeMs;
  }

  @Override
  public @Nullable List<Near> movedByUpTo(Fact fact, long byMs) {
    if (Math.abs(byMs) > LONGEST_LAG_MS) {
      return null;
    }
    Mark mark = (Mark) Near.unwrapped(fact);
    List<Near> copies = new ArrayList<>();
    for (long leftMs = Math.abs(byMs); leftMs > 0; leftMs -= 1000) {
      for (Deed one : mark.deeds()) {
        Deed moved = new Deed(one.timeMs() + Long.signum(byMs) * leftMs, one.agent(), one.seq());
        copies.add(new Near(mark.with(List.of(moved))));
      }
    }
    return copies;
  }

  @Override
  public List<Near> forHiddenLag(Fact fact, long byMs) {
    return Objects.requireNonNull(
        movedByUpTo(fact, Math.clamp(byMs, -LONGEST_LAG_MS, LONGEST_LAG_MS)));
  }

  /** Only an agent's first piece for a step, place and second can complete a sequence. */
  @Override
  public Watch newWatch(int agent) {
    Map<Integer, Long> sentSecond = new HashMap<>();
    return (event, _) -> {
      Urgency urgency = Urgency.LATER;
      for (int place : rule.filter().placesOf(agent, event)) {
        int key =
            place << SequenceType.MOST_STEPS | steps.certain(steps.possible(agent, event), event);
        Long second = event.timeMs() / 1000;
        urgency = second.equals(sentSecond.put(key, second)) ? urgency : Urgency.NOW;
      }
      return urgency;
    };
  }

  @Override
  public StepPrecheck precheck() {
    return new StepPrecheck(this);
  }

  @Override
  public Reducer newReducer(int squad, FoldSink sink) {
    return new StepReducer(rule, steps, sink);
  }

  @Override
  public PlaceState newPlaceState(int place) {
    return new TolerantSequence(this);
  }

  @Override
  public Fact readFact(int place, Columns columns, ByteReader in) {
    return Mark.read(this, place, columns, in);
  }
}
