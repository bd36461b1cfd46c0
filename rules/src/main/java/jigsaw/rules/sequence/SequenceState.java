package jigsaw.rules.sequence;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.SortedLongMap;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.EventRange;
import org.jspecify.annotations.Nullable;

/** One place's marks, and the sequences that they prove. */
final class SequenceState implements PlaceState {
  static final long NO_SECOND = -1;

  private StepSummary summary;

  /** By step and second. */
  private final List<SortedLongMap<List<Deed>>> steps = new ArrayList<>();

  /** A preview holds only the unmerged marks, and looks the rest up here. */
  private final @Nullable SequenceState merged;

  SequenceState(StepSummary summary, @Nullable SequenceState merged) {
    this.summary = summary;
    this.merged = merged;
    for (int step = 0; step < summary.steps().count(); step++) {
      steps.add(new SortedLongMap<>());
    }
  }

  @Override
  public void follow(Rule next) {
    summary = (StepSummary) next.summary();
  }

  /** The deeds that take the step in that second. */
  List<Deed> deedsIn(int step, long second) {
    List<Deed> own = steps.get(step).get(second);
    return own != null ? own : merged == null ? List.of() : merged.deedsIn(step, second);
  }

  /** The last second before that one in which the step was taken, or {@link #NO_SECOND}. */
  long before(int step, long second) {
    int at = steps.get(step).floor(second - 1);
    return Math.max(
        at < 0 ? NO_SECOND : steps.get(step).keyAt(at),
        merged == null ? NO_SECOND : merged.before(step, second));
  }

  /**
   * The start of the first second from that time's on with a last step, or {@link Mission#NO_END}.
   */
  long nextLastStepMs(long timeMs) {
    SortedLongMap<List<Deed>> last = steps.getLast();
    int at = last.ceiling(timeMs / 1000);
    return Math.min(
        at < last.size() ? 1000 * last.keyAt(at) : Mission.NO_END,
        merged == null ? Mission.NO_END : merged.nextLastStepMs(timeMs));
  }

  @Override
  public void merge(Fact fact, Span changed) {
    Mark mark = (Mark) fact;
    List<Deed> held = deedsIn(mark.step(), mark.second());
    List<Deed> all = Mark.joined(held, mark.deeds());
    if (!all.equals(held)) {
      steps.get(mark.step()).put(mark.second(), all);
      changed.accept(mark.fromMs(), summary.lastAffectedMs(mark.fromMs()));
    }
  }

  @Override
  public boolean knows(Fact fact) {
    Mark mark = (Mark) fact;
    List<Deed> held = deedsIn(mark.step(), mark.second());
    return Mark.joined(held, mark.deeds()).equals(held);
  }

  /** A replica that had folded any of them folds anew, and reports those that still count. */
  @Override
  public boolean withdraw(LaterOrders laterOrders, int changeNumber) {
    boolean withdrawn = false;
    for (SortedLongMap<List<Deed>> held : steps) {
      int first = held.ceiling(laterOrders.outdatedFromMs(changeNumber) / 1000);
      withdrawn |= first < held.size();
      held.remove(first, held.size());
    }
    return withdrawn;
  }

  @Override
  public @Nullable Finding judge(long window) {
    Mission mission = summary.rule().mission();
    int last = steps.size() - 1;
    for (long second = before(last, mission.endOf(window) / 1000);
        1000 * second >= mission.startOf(window);
        second = before(last, second)) {
      List<EventRange> events = latestOf(steps.size(), second + 1, second - summary.spanS());
      if (events.size() == steps.size()) {
        return new Proved(EventRange.joined(events));
      }
    }
    return null;
  }

  /**
   * Goes back through the first so many steps, for as long as each was taken before the next and no
   * earlier than that second. The latest such deed leaves most room for the others.
   */
  private List<EventRange> latestOf(int count, long toSecond, long fromSecond) {
    List<EventRange> events = new ArrayList<>();
    long second = toSecond;
    for (int step = count - 1; step >= 0; step--) {
      second = before(step, second);
      if (second == NO_SECOND || second < fromSecond) {
        break;
      }
      events.add(deedsIn(step, second).getFirst().event());
    }
    return events;
  }

  @Override
  public long alikeTo(long window) {
    Mission mission = summary.rule().mission();
    return Math.max(window + 1, mission.windowOf(nextLastStepMs(mission.startOf(window))));
  }

  @Override
  public boolean atRisk(long fromMs, long toMs, List<Suspect> suspects) {
    return areAll(takenAround(fromMs, toMs) | openTo(suspects));
  }

  boolean areAll(int some) {
    return Integer.bitCount(some) == steps.size();
  }

  /** The steps with a deed that could take part in a sequence which ends in that time. */
  int takenAround(long fromMs, long toMs) {
    int taken = 0;
    for (int step = 0; step < steps.size(); step++) {
      long second = before(step, toMs / 1000 + 1);
      long lookbackMs =
          summary.rule().lookbackMs() - (step == steps.size() - 1 ? 1000 * summary.spanS() : 0);
      taken |= second != NO_SECOND && 1000 * second >= fromMs - lookbackMs ? 1 << step : 0;
    }
    return taken;
  }

  int openTo(List<Suspect> suspects) {
    int open = 0;
    for (Suspect one : suspects) {
      open |=
          summary
              .steps()
              .openTo(
                  summary.rule().mission().rosterHistory(one.agent()).loosestSince(one.sinceMs()));
    }
    return open;
  }

  /** How many of the steps before the last have been taken in their order. */
  @Override
  public Usage usage(long nowMs) {
    long second = nowMs / 1000;
    // A sequence that has been completed can be completed again, by another last step.
    int taken = steps.size() - 1;
    while (latestOf(taken, second + 1, second - summary.spanS()).size() < taken) {
      taken--;
    }
    return new Usage(taken, steps.size(), taken == steps.size() - 1);
  }

  @Override
  public PlaceNews news(long nowMs) {
    return summary.precheck().tell(this::before, nowMs, new PlaceNews());
  }

  @Override
  public List<String> lacks(long nowMs) {
    return List.of(summary.rule().spec().steps().getLast().inWords());
  }

  @Override
  public PlaceState preview(List<Fact> unmerged, long nowMs) {
    SequenceState ahead = new SequenceState(summary, this);
    unmerged.forEach(fact -> ahead.merge(fact, (_, _) -> {}));
    return ahead;
  }

  @Override
  public List<Fact> facts(int rule, int place, long fromMs, long toMs) {
    List<Fact> facts = new ArrayList<>();
    for (int step = 0; step < steps.size(); step++) {
      SortedLongMap<List<Deed>> held = steps.get(step);
      for (int at = held.ceiling(fromMs / 1000);
          at < held.size() && 1000 * held.keyAt(at) < toMs;
          at++) {
        Mark mark = new Mark(rule, place, step, held.valueAt(at), LaterOrders.ANY_VERSION);
        if (fromMs <= mark.throughMs() && mark.throughMs() < toMs) {
          facts.add(mark);
        }
      }
    }
    return facts;
  }

  @Override
  public void forget(long fromMs, long toMs) {
    for (SortedLongMap<List<Deed>> held : steps) {
      int first = held.ceiling(Math.ceilDiv(fromMs, 1000));
      held.remove(first, Math.max(first, held.ceiling((toMs - summary.rule().withinMs()) / 1000)));
    }
  }

  @Override
  public void write(ByteWriter out) {
    Columns columns = new Columns();
    out.list(facts(0, 0, 0, Mission.NO_END), (mark, to) -> mark.write(columns, to));
  }

  @Override
  public void restore(ByteReader in) {
    Columns columns = new Columns();
    in.list(from -> summary.readFact(0, columns, from)).forEach(mark -> merge(mark, (_, _) -> {}));
  }
}
