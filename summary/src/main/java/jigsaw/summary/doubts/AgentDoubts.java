package jigsaw.summary.doubts;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.report.Disproof;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Missing;

/** Reports one agent's doubts, and what its later events take back from them. */
final class AgentDoubts {
  private final Rulebook rulebook;
  private final int agent;
  private final FoldSink sink;
  private final DoubtLimit limit;
  private final LaterFixes laterFixes;
  private final UnplacedActions actions = new UnplacedActions();
  private Disproof disproof = Disproof.NONE;

  // Copied out of the latest roster row, which has left the cache by each next frame.
  private final long maxEmit;
  private final List<String> kinds;

  /** From when those two are all that an event could disprove, or never. */
  private final long screenedFromMs;

  /**
   * The stamp of the last late record that could not be read, which may hold any earlier action.
   */
  private long unreadThroughMs = -1;

  AgentDoubts(Rulebook rulebook, int agent, FoldSink sink) {
    this.rulebook = rulebook;
    this.agent = agent;
    this.sink = sink;
    limit = new DoubtLimit(rulebook.rules().size());
    laterFixes = new LaterFixes(rulebook);
    RosterHistory rows = rulebook.mission().rosterHistory(agent);
    maxEmit = rows.latest().maxEmit();
    kinds = rulebook.shared(rows.latest().kinds());
    screenedFromMs =
        rows.latest().maxHeightM() == AgentSpec.ANY_HEIGHT ? rows.amendedMs() : Mission.NO_END;
  }

  /** The limits that the log has disproved so far, which excuse it from no doubt. */
  Disproof disproof() {
    return disproof;
  }

  void assume(Disproof known) {
    disproof = known;
  }

  void checkLimits(EventView event) {
    if (!isScreened(event) || !isAllowed(event)) {
      disproof = disproof.after(event, rulebook.mission(), agent);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Any other empty one only takes the longer way.
  private boolean isScreened(EventView event) {
    return disproof == Disproof.NONE && event.timeMs() >= screenedFromMs;
  }

  private boolean isAllowed(EventView event) {
    return event.type() == EventType.COLLECT
        ? kinds.contains(event.label())
        : event.type() != EventType.EMIT || event.value() <= maxEmit;
  }

  /** The same for a whole run, which lies in one window and so under one row. */
  void checkLimits(DecodedRun run) {
    boolean allowed = isScreened(run.first());
    for (int i = 0; allowed && i < run.actionCount(); i++) {
      allowed = isAllowed(run.action(i));
    }
    if (allowed) {
      return;
    }
    Mission mission = rulebook.mission();
    AgentSpec row = mission.rosterHistory(agent).at(run.first().timeMs());
    boolean all = row.maxHeightM() != AgentSpec.ANY_HEIGHT || !disproof.isEmpty();
    for (int i = 0; i < (all ? run.size() : run.actionCount()); i++) {
      disproof = disproof.after(all ? run.get(i) : run.action(i), row, mission);
    }
  }

  /** Whether a blind with these concerns, from that time on, could hide a piece for the rule. */
  boolean hides(Rule rule, Concerns concerns, long timeMs) {
    AgentSpec limits = limitsSince(timeMs);
    return rule.filter()
        .isHiddenBy(
            concerns,
            rule.spec().scope() == RuleSpec.Scope.FLEET
                ? limits.ableToDoAll(rule.spec().kinds())
                : limits);
  }

  private AgentSpec limitsSince(long timeMs) {
    Mission mission = rulebook.mission();
    return disproof.widen(
        mission.rosterHistory(agent).loosestSince(timeMs), mission, agent, timeMs);
  }

  /** Only what matters to the rule, so that a word for just that much lifts the doubt. */
  DoubtTerms termsOfBlind(Rule rule, Concerns concerns, long timeMs) {
    Concerns read = rule.filter().reads();
    return new DoubtTerms.Hidden(
        read.words().stream()
            .flatMap(word -> hiddenOf(new Concerns(word), rule, concerns, timeMs))
            .filter(word -> hides(rule, word, timeMs))
            .reduce(Concerns::and)
            .filter(hidden -> !hidden.isAll())
            .orElse(read));
  }

  /** What the blind hides of one thing that the rule reads. */
  private Stream<Concerns> hiddenOf(Concerns read, Rule rule, Concerns blind, long timeMs) {
    boolean hidesAll = blind.includes(read);
    if (read.equals(Concerns.COLLECT)
        && !(hidesAll && rule.spec().scope() == RuleSpec.Scope.FLEET)) {
      // Sources vouch for collects kind by kind.
      return (hidesAll ? limitsSince(timeMs).kinds() : blind.kinds())
          .stream().map(Concerns::collect);
    }
    // An agent that has not heard of the rule says "every action" by the two that are built in.
    boolean hidesOwn = blind.includes(Concerns.BUILT_IN_ACTIONS) && !read.position();
    return hidesAll || hidesOwn ? Stream.of(read) : Stream.empty();
  }

  /** Without a tolerance, nothing is weighed against spare room. */
  DoubtTerms termsOf(DoubtTerms.Unplaced piece) {
    return rulebook.mission().tolerance().isNone()
        ? new DoubtTerms.Hidden(Concerns.POSITION)
        : piece;
  }

  /** Takes the doubt of an action with no fix. */
  void raiseForAction(Doubt action) {
    ServingPeriodDoubts.partsOf(action, rulebook).forEach(this::join);
  }

  private void join(Doubt action) {
    Doubt joined = actions.joined(action);
    if (joined != null) {
      laterFixes.await(joined);
      sink.doubt(joined);
    } else if (admit(action, action.fromMs()) && action.terms() instanceof DoubtTerms.Unplaced) {
      actions.begin(action);
    }
  }

  /** Takes a doubt that the log shows at that time. */
  void raise(Doubt doubt, long atMs) {
    ServingPeriodDoubts.partsOf(doubt, rulebook).forEach(part -> admit(part, atMs));
  }

  /** Says whether it was reported as it is. */
  private boolean admit(Doubt doubt, long atMs) {
    Doubt admitted = limit.admit(doubt, atMs);
    if (admitted != null) {
      sink.doubt(admitted);
      if (!admitted.terms().isLasting()) {
        laterFixes.await(admitted);
      }
    }
    return doubt.equals(admitted);
  }

  boolean awaitsFix() {
    return !laterFixes.isEmpty();
  }

  /** Takes the log's next fix, once the doubts before it have been raised. */
  void fixed(EventView fix) {
    if (awaitsFix()) {
      actions.endAll();
      laterFixes.accept(fix, sink::doubt);
    }
  }

  /** See {@link LaterFixes#handOver}. */
  void handOver(long afterMs, AgentDoubts other) {
    laterFixes.handOver(afterMs, other.laterFixes);
  }

  /** Takes an event that counts as a blind since it cannot be read. */
  void noteUnread(EventView event) {
    unreadThroughMs = Math.max(unreadThroughMs, event.timeMs());
  }

  void recovered(EventView event, RecoveredSpan span) {
    if (span.untilMs() <= unreadThroughMs || span.untilMs() < span.fromMs()) {
      return;
    }
    DoubtTerms terms = new DoubtTerms.Recovered(span.concerns(), event.timeMs());
    for (Rule rule : rulebook.rules()) {
      if (!rule.filter().reads().equals(Concerns.POSITION)) {
        sink.doubt(
            new Doubt(
                rule.index(),
                agent,
                event.seq(),
                Missing.Cause.BLIND,
                Math.max(span.fromMs(), unreadThroughMs + 1),
                span.untilMs(),
                null,
                List.of(),
                Doubt.ANY_PLACE,
                false,
                terms));
      }
    }
  }

  /** Whether a checkpoint needs nothing of it. */
  boolean isBlank() {
    return laterFixes.isEmpty() && actions.isEmpty() && unreadThroughMs < 0;
  }

  void write(ByteWriter out) {
    laterFixes.write(out.signed(unreadThroughMs));
    actions.write(out);
  }

  void restore(ByteReader in) {
    unreadThroughMs = in.signed();
    laterFixes.restore(in);
    actions.restore(in);
  }
}
