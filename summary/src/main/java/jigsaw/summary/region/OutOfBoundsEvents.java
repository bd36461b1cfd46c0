package jigsaw.summary.region;

import java.util.List;
import jigsaw.core.filter.FarSiteNames;
import jigsaw.core.filter.Filter;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.report.BorderNames;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.text.Unicode;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * Reports one agent's pieces for places that its region may not know. A slice has only the places
 * that its agents' bounds touch. So a piece outside the bound, or one that names an unknown site,
 * leaves no fact. Each becomes a notice, and the owner of such a place waits until this region has
 * fetched and folded it.
 */
public final class OutOfBoundsEvents {
  /**
   * One notice stands for the later fixes of its window, or actions of its second, that are this
   * near.
   */
  private static final int STEP_M = 25;

  private final Rulebook rulebook;
  private final Mission mission;
  private final int agent;
  private final FoldSink sink;
  public final OutOfBoundsWatch watch;

  /** By rule, the last notice. Forgetting one only costs a report. */
  private final @Nullable Doubt[] notices;

  /** Those that it reports for. */
  private final List<Rule> rules;

  private final boolean readsPositions;

  private boolean anyReported;

  private OutOfBoundsEvents(Rulebook rulebook, int agent, int firstRule, FoldSink sink) {
    rules = rulebook.rules().subList(firstRule, rulebook.rules().size());
    readsPositions = rules.stream().anyMatch(rule -> rule.filter().reads().position());
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.agent = agent;
    this.sink = sink;
    watch = new OutOfBoundsWatch(rulebook, agent, sink);
    notices = new Doubt[rulebook.rules().size()];
  }

  /** Null for a whole mission, which has every place. */
  public static @Nullable OutOfBoundsEvents of(Rulebook rulebook, int agent, FoldSink sink) {
    return of(rulebook, agent, 0, sink);
  }

  /** The same for the rules from that index on, if there are any. */
  public static @Nullable OutOfBoundsEvents of(
      Rulebook rulebook, int agent, int firstRule, FoldSink sink) {
    return rulebook.mission().homes().isSlice() && firstRule < rulebook.rules().size()
        ? new OutOfBoundsEvents(rulebook, agent, firstRule, sink)
        : null;
  }

  /**
   * The earliest piece that matters abroad to the rules from that index on, which this region has
   * had since that time; or {@link Mission#NO_END}.
   */
  public static long sinceMs(Rulebook rulebook, int firstRule, long heldFromMs) {
    FarSiteNames far = new FarSiteNames(rulebook.mission());
    return rulebook.rules().stream()
        .skip(firstRule)
        .filter(_ -> rulebook.mission().homes().isSlice())
        .mapToLong(
            rule ->
                Math.max(
                    0,
                    Math.min(heldFromMs, far.ruleFromMs(BorderNames.nameOf(rule.spec())))
                        - rule.lookbackMs()))
        .reduce(Mission.NO_END, Math::min);
  }

  /** Takes an event that was folded before these rules came, and the last fix before it. */
  public void inspectAgain(@Nullable Event lastFix, Event event) {
    if (event.timeMs() >= mission.countsFromMs(agent)) {
      if (lastFix != null) {
        note(lastFix, event.timeMs(), null);
      }
      note(event, event.timeMs(), null);
      inspect(DecodedRun.of(agent, event));
    }
  }

  public boolean hasReportedAny() {
    return anyReported || watch.hasReported();
  }

  /** For a fold that goes on from one which had. */
  public void assumeReported() {
    anyReported = true;
  }

  /** Takes events that count, for those of them that need break no limit to be such a piece. */
  public void inspect(DecodedRun run) {
    for (int i = 0; i < run.actionCount(); i++) {
      if (run.action(i).type() == EventType.COLLECT && !run.action(i).site().isEmpty()) {
        report(run.action(i), run.action(i).timeMs(), false, null);
      }
    }
    if (readsPositions && mission.service(agent).standDowns().holds(run.first().timeMs())) {
      // A robot that is carried leaves its bound and breaks no limit, but its fixes still count.
      for (int i = 0; i < run.size(); i++) {
        EventView fix = run.get(i);
        note(fix, fix.timeMs() + mission.tolerance().longestPromptGapMs(), null);
      }
    }
    Event held = run.late();
    if (held != null && held.timeMs() >= mission.countsFromMs(agent)) {
      // Only with no tolerance can a late fix begin a stay that lasts up to its record.
      note(held, mission.tolerance().isNone() ? run.first().timeMs() : held.timeMs(), null);
    }
  }

  /** Takes an event that may be beyond its agent's limits, where it stayed through that time. */
  public void note(EventView event, long stayedThroughMs, @Nullable Breach origin) {
    AgentSpec row = mission.rosterHistory(agent).at(event.timeMs());
    boolean beyond =
        event.hasFix()
            && (rulebook.reach().isOutsideBound(row, event.latE7(), event.lonE7())
                || (event.type() == EventType.COLLECT
                    && !Unicode.contains(row.kinds(), event.label())));
    if (beyond) {
      watch.note(
          new Fix(event.timeMs(), event.latE7(), event.lonE7()),
          event.timeMs() + 2 * mission.windowMs());
    }
    report(event, stayedThroughMs, beyond, origin == null ? null : origin.ofAgent(0));
  }

  private void report(
      EventView event, long stayedThroughMs, boolean beyond, @Nullable Breach origin) {
    StandDowns standDowns = mission.service(agent).standDowns();
    long throughMs = Math.min(stayedThroughMs, standDowns.nextFromMs(event.timeMs()) - 1);
    for (Rule rule : rules) {
      Filter filter = rule.filter();
      if (filter.takes(event)) {
        if (beyond) {
          report(rule, event, filter.lastsThroughMs(event, throughMs), "", origin);
        }
        if (filter.namesUnknownPlace(event)) {
          report(rule, event, event.timeMs(), event.site(), origin);
        }
      }
    }
  }

  /** It is about the site of that name, or with none about the places at the event's fix. */
  private void report(
      Rule rule, EventView event, long throughMs, String site, @Nullable Breach origin) {
    AgentSpec row = mission.rosterHistory(agent).at(event.timeMs());
    // Up to its next fix, it may have been anywhere that its speed allows.
    boolean stays = rule.filter().reads().position();
    long unseenMs = stays ? mission.tolerance().silenceMs() : 0;
    double radiusM = STEP_M + rulebook.reach().radiusM(row, unseenMs) + rule.rangeM(row);
    Doubt notice =
        new Doubt(
            rule.index(),
            agent,
            event.seq(),
            Missing.Cause.FOLDING,
            event.timeMs(),
            stays
                ? mission.endOf(mission.windowOf(throughMs + unseenMs)) - 1
                : throughMs / 1000 * 1000 + 999,
            site.isEmpty() ? new Fix(event.timeMs(), event.latE7(), event.lonE7()) : null,
            List.of(),
            Doubt.ANY_PLACE,
            true,
            new DoubtTerms.Abroad(
                !site.isEmpty() ? 0 : (int) Math.ceil(radiusM), site, event.seq(), origin));
    Doubt last = notices[rule.index()];
    if (last != null && standsFor(last, notice)) {
      DoubtTerms.Abroad terms = termsOf(last);
      // Only the naming of an offender needs to know each event.
      if (origin == null || event.seq() <= terms.lastSeq()) {
        return;
      }
      notice =
          last.through(
              last.throughMs(),
              new DoubtTerms.Abroad(terms.radiusM(), site, event.seq(), terms.origin()));
    }
    notices[rule.index()] = notice;
    anyReported = true;
    sink.doubt(notice);
  }

  private static DoubtTerms.Abroad termsOf(Doubt notice) {
    return (DoubtTerms.Abroad) notice.terms();
  }

  private static boolean standsFor(Doubt last, Doubt next) {
    if (termsOf(last).radiusM() != termsOf(next).radiusM()
        || !termsOf(last).site().equals(termsOf(next).site())
        || (termsOf(next).origin() != null
            && (termsOf(last).origin() == null || last.seq() > next.seq()))
        || last.fromMs() > next.fromMs()
        || last.throughMs() < next.throughMs()) {
      return false;
    }
    Fix was = last.anchor();
    Fix is = next.anchor();
    return is == null
        || (was != null
            && Geo.distanceM(was.latE7(), was.lonE7(), is.latE7(), is.lonE7()) < STEP_M);
  }
}
