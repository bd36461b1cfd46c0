package jigsaw.summary;

import java.util.Map;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RangeSet;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.report.Demands;
import jigsaw.core.rule.BatchLeeway;
import jigsaw.core.rule.Outlook;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.Urgency;
import jigsaw.core.rule.Watch;
import jigsaw.core.spec.RosterHistory;
import jigsaw.summary.late.LatePieces;
import jigsaw.summary.limits.LimitsCheck;

/** An agent's own partial state: which of its events are urgent, and its verdict on its limits. */
public final class AgentMonitor {
  private final long startsMs;
  private int agent;
  private final RangeSet breachedWindows = new RangeSet();
  private Watch[] watches;
  private BatchLeeway[] leeways;
  private LimitsCheck limits;
  private RosterHistory rosterHistory;
  private long presenceRules;
  private boolean wasPresence;
  private long hotRules;
  private long easedRules;
  private Map<Integer, Long> demands = Map.of();

  public AgentMonitor(Rulebook rulebook, int agent) {
    this.agent = agent;
    startsMs = rulebook.mission().countsFromMs(agent);
    rosterHistory = rulebook.mission().rosterHistory(agent);
    presenceRules = rulebook.presenceRules();
    watches = newWatches(rulebook);
    leeways = newLeeways(rulebook);
    limits = newLimits(rulebook);
  }

  /** Goes on under a later version. What it has seen of each place is news again, once. */
  public void follow(Rulebook rulebook, int indexThere) {
    agent = indexThere;
    presenceRules = rulebook.presenceRules();
    watches = newWatches(rulebook);
    leeways = newLeeways(rulebook);
    var _ = setDemands(demands);
    if (!rosterHistory.equals(rulebook.mission().rosterHistory(agent))) {
      rosterHistory = rulebook.mission().rosterHistory(agent);
      limits = newLimits(rulebook);
    }
  }

  private Watch[] newWatches(Rulebook rulebook) {
    return rulebook.rules().stream()
        .map(rule -> rule.summary().newWatch(agent))
        .toArray(Watch[]::new);
  }

  private BatchLeeway[] newLeeways(Rulebook rulebook) {
    return rulebook.rules().stream()
        .map(rule -> rule.summary().newLeeway(agent))
        .toArray(BatchLeeway[]::new);
  }

  private LimitsCheck newLimits(Rulebook rulebook) {
    return new LimitsCheck(
        rulebook,
        agent,
        () -> null,
        (breach, _) -> breachedWindows.add(breach.window(), breach.window()));
  }

  /** Takes the agent's next event, already numbered. */
  public Urgency observe(Event event) {
    wasPresence = false;
    if (event.timeMs() < startsMs) {
      limits.acceptEarly(event);
      return Urgency.LATER;
    }
    long lastBreached = breachedWindows.max();
    Event late = LateRecord.heldBy(event);
    if (!LatePieces.isExempt(event, late, RecoveredSpan.of(event), rosterHistory.service())) {
      limits.accept(event);
    }
    limits.checkLate(event, late);
    boolean lateAction = late != null && late.type() != EventType.POSITION;
    Urgency urgency =
        lateAction || breachedWindows.max() > lastBreached ? Urgency.NOW : Urgency.LATER;
    for (int rule = 0; rule < watches.length; rule++) {
      Urgency forRule = watches[rule].observe(event, (hotRules & 1L << rule) != 0);
      wasPresence |= forRule != Urgency.LATER && (presenceRules & 1L << rule) != 0;
      if (forRule != Urgency.LATER || easedRules != 0) {
        forRule = leeways[rule].relax(event, forRule, (easedRules & ~hotRules & 1L << rule) != 0);
      }
      if (forRule.compareTo(urgency) > 0) {
        urgency = forRule;
      }
    }
    return urgency;
  }

  /**
   * Takes a hint: bit {@code rule % 64} says that every piece for that rule is urgent.
   *
   * @return whether unsent events have just become urgent
   */
  public boolean setHotRules(long mask) {
    boolean hotter = (mask & ~hotRules) != 0;
    hotRules = mask;
    return hotter;
  }

  /** Whether the last event was a piece of a rule that reads positions. */
  public boolean wasPresence() {
    return wasPresence;
  }

  public boolean isHinted() {
    return hotRules != 0 || !demands.isEmpty();
  }

  /**
   * Takes, by rule, what the agent's place {@linkplain Outlook#demand demands} if that is less than
   * every piece.
   *
   * @return whether unsent events have just become urgent
   */
  public boolean setDemands(Map<Integer, Long> byRule) {
    demands = byRule;
    boolean calledFor = false;
    for (int rule = 0; rule < leeways.length; rule++) {
      calledFor |= leeways[rule].meet(byRule.getOrDefault(rule, Demands.NO_DEMAND));
    }
    return calledFor;
  }

  /** Takes the rules, as in a hint, for which a hint would reach the agent in time. */
  public void setEasedRules(long mask) {
    easedRules = mask;
  }

  /** See {@link BatchLeeway#learn}. */
  public void learn(int rule, int place, int kind, long timeMs) {
    leeways[rule].learn(place, kind, timeMs);
  }

  /** All events so far are on their way. */
  public void sent() {
    for (BatchLeeway leeway : leeways) {
      leeway.sent();
    }
  }

  public boolean withinLimits(long window) {
    return !breachedWindows.contains(window);
  }
}
