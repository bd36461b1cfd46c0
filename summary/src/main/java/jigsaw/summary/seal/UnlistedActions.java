package jigsaw.summary.seal;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.log.ReportedActions;
import jigsaw.core.report.Disproof;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.verdict.Missing;
import jigsaw.summary.doubts.ServingPeriodDoubts;
import org.jspecify.annotations.Nullable;

/**
 * Raises doubt for each action that one agent's row and the rules allow, and that its markers do
 * not list. The agent records {@code blind} by the rules that it knows, so this matters for those
 * that it did not: a rule that was added while it was out of range, that looks back, or that is
 * backtested.
 */
public final class UnlistedActions {
  /**
   * Where the log stood when a span began.
   *
   * @param seq its last event
   * @param offUntilMs it had been exempt from markers until then, so Clears may have been given
   */
  public record Start(long seq, @Nullable Fix anchor, Disproof disproof, long offUntilMs) {}

  private final Rulebook rulebook;
  private final Mission mission;
  private final int agent;
  private final FoldSink sink;

  /** The list of the last sealed marker. It is null if that leaves nothing in doubt. */
  private @Nullable ReportedActions reported;

  public UnlistedActions(Rulebook rulebook, int agent, FoldSink sink) {
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.agent = agent;
    this.sink = sink;
  }

  /** Whether the last sealed marker leaves nothing in doubt. */
  public boolean isEmpty() {
    return reported == null;
  }

  /** Goes by this marker from now on. One with no list vouches for every action. */
  void follow(Marker sealed) {
    ReportedActions listed = sealed.reported();
    reported = listed == null || listed.isComplete() ? null : listed;
  }

  /**
   * Takes a marker that seals the log from that time on. Each window's doubt spreads from the fix
   * before that window, so it is the same whether or not the window's own marker came first.
   *
   * @param boundaries the one that was sealed so far, and then those up to the marker
   */
  void seal(Marker marker, long fromMs, Iterable<Boundary> boundaries) {
    follow(marker);
    if (isEmpty()) {
      return;
    }
    StandDowns standDowns = mission.service(agent).standDowns();
    Start start = null;
    for (Boundary boundary : boundaries) {
      if (boundary.seq() > marker.lastSeq()) {
        break;
      }
      if (start != null) {
        long untilMs = mission.endOf(mission.windowOf(boundary.timeMs()));
        raise(start, fromMs, untilMs);
        fromMs = Math.max(fromMs, untilMs);
      }
      long offUntilMs =
          Math.max(start == null ? 0 : start.offUntilMs, boundary.offUntilMs(standDowns));
      start =
          new Start(boundary.seq(), boundary.anchor(standDowns), boundary.disproof(), offUntilMs);
    }
    if (start != null) {
      raise(start, fromMs, mission.endOf(marker.window()));
    }
  }

  /** Raises the doubt of {@code [fromMs, untilMs)}, which the last sealed marker covers. */
  public void raise(Start start, long fromMs, long untilMs) {
    ReportedActions listed = reported;
    long rowFromMs = Math.max(fromMs, mission.countsFromMs(agent));
    while (listed != null && rowFromMs < untilMs) {
      ServicePeriod.Row row = mission.rosterHistory(agent).statedAt(rowFromMs);
      long rowUntilMs = Math.min(row.untilMs(), untilMs);
      for (Concerns action : allowedBy(row.spec())) {
        RangeSet gaps = listed.gaps(action, rowFromMs, rowUntilMs);
        for (int i = 0; i < gaps.rangeCount(); i++) {
          raise(start, row.spec(), action, gaps.first(i), gaps.last(i));
        }
      }
      rowFromMs = rowUntilMs;
    }
  }

  private void raise(Start start, AgentSpec row, Concerns action, long fromMs, long throughMs) {
    for (Rule rule : rulebook.rules()) {
      if (rule.filter().isHiddenBy(action, row)) {
        Doubt doubt =
            new Doubt(
                rule.index(),
                agent,
                Math.max(1, start.seq),
                Missing.Cause.BLIND,
                fromMs,
                throughMs,
                start.anchor == null ? null : start.anchor.heldOnlyUntil(fromMs),
                List.of(),
                Doubt.ANY_PLACE,
                fromMs < start.offUntilMs,
                new DoubtTerms.Hidden(action),
                start.disproof);
        ServingPeriodDoubts.partsOf(doubt, rulebook).forEach(sink::doubt);
      }
    }
  }

  /** No column of the roster lists a robot's own types, so it may do any that a rule names. */
  private List<Concerns> allowedBy(AgentSpec row) {
    List<Concerns> actions = new ArrayList<>();
    row.kinds().forEach(kind -> actions.add(Concerns.collect(kind)));
    if (row.maxEmit() > 0) {
      actions.add(Concerns.EMIT);
    }
    rulebook.ownActions().stream().sorted().forEach(type -> actions.add(Concerns.action(type)));
    return actions;
  }

  /** Writes nothing if it {@link #isEmpty}. */
  public void write(ByteWriter out) {
    if (reported != null) {
      reported.write(out);
    }
  }

  public void restore(ByteReader in) {
    reported = ReportedActions.read(in);
  }
}
