package jigsaw.core.spec;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import org.jspecify.annotations.Nullable;

/**
 * A mission, with every rule, place and agent that it has ever had. Everywhere else an agent, a
 * rule and a place are indexes into these lists, and a window is its index counted from the epoch.
 *
 * @param endsMs {@link #NO_END} if the mission has no end
 */
public record Mission(
    String name,
    int version,
    long startsMs,
    long endsMs,
    long windowMs,
    double positionErrorM,
    List<AgentSpec> agents,
    List<PlaceSpec> areas,
    List<RuleSpec> rules,
    MissionHistory history,
    Tolerance tolerance,
    Homes homes) {
  public static final long NO_END = Event.MAX_TIME_MS + 1;

  /** A mission that has had no changes, and has no tolerance. */
  public Mission(
      String name,
      int version,
      long startsMs,
      long endsMs,
      long windowMs,
      double positionErrorM,
      List<AgentSpec> agents,
      List<PlaceSpec> areas,
      List<RuleSpec> rules) {
    this(
        name,
        version,
        startsMs,
        endsMs,
        windowMs,
        positionErrorM,
        agents,
        areas,
        rules,
        MissionHistory.NONE,
        Tolerance.NONE);
  }

  /** A mission whose squads and places are all homed on the same nodes. */
  public Mission(
      String name,
      int version,
      long startsMs,
      long endsMs,
      long windowMs,
      double positionErrorM,
      List<AgentSpec> agents,
      List<PlaceSpec> areas,
      List<RuleSpec> rules,
      MissionHistory history,
      Tolerance tolerance) {
    this(
        name,
        version,
        startsMs,
        endsMs,
        windowMs,
        positionErrorM,
        agents,
        areas,
        rules,
        history,
        tolerance,
        Homes.NONE);
  }

  /** How many changes it has had. */
  public int changeNumber() {
    return history.changesFromMs().size();
  }

  /**
   * The window from which the latest change of rules, places or the roster applies, or 0. Changes
   * are made in the order of their times, but for copies of other regions' changes.
   */
  public long latestOrderedFromMs() {
    return IntStream.range(0, changeNumber())
        .filter(change -> homes.isOwnChange(change + 1))
        .mapToLong(history.changesFromMs()::get)
        .filter(ms -> ms != NO_END)
        .max()
        .orElse(0);
  }

  public int versionOf(int changeNumber) {
    return version - changeNumber() + changeNumber;
  }

  /** The index that the rule had before any change of its terms. Other numbers stay as they are. */
  public int firstRuleNamedAs(int rule) {
    if (rule < 0 || rule >= rules.size()) {
      return rule;
    }
    return rules.stream().map(RuleSpec::name).toList().indexOf(rules.get(rule).name());
  }

  public ServicePeriod service(int agent) {
    return history.services().isEmpty()
        ? ServicePeriod.WHOLE
        : history.services().getOrDefault(agent, ServicePeriod.WHOLE);
  }

  public RosterHistory rosterHistory(int agent) {
    return new RosterHistory(agents.get(agent), service(agent));
  }

  /** The squad that the agent first joined. It keeps and folds its evidence, wherever it moves. */
  public String homeSquad(int agent) {
    int earlier = service(agent).earlierLog();
    return earlier == ServicePeriod.FIRST_LOG
        ? rosterHistory(agent).firstSquad()
        : homeSquad(earlier);
  }

  /** The region that keeps the agent's evidence and judges its limits. */
  public String homeOfAgent(int agent) {
    return homes.homeOfSquad(homeSquad(agent));
  }

  /** Whether the agent is another region's, so that it is heard only through that region. */
  public boolean isGuest(int agent) {
    return homes.isSlice() && homes.isGuestSquad(homeSquad(agent));
  }

  /** See {@link SummedZone}. */
  public boolean isDelegate(int agent) {
    return !homes.summed().isEmpty()
        && SummedZone.isDelegate(agents.get(agent).name())
        && service(agent).leavesMs() == 0;
  }

  /** The region that owns the place, and alone may say Clear there. */
  public String homeOfPlace(int rule, int place) {
    return homes.homeOf(rules.get(rule).places().get(place));
  }

  /** Whether another region owns the place. */
  public boolean isForeign(int rule, int place) {
    return homes.isForeign(rules.get(rule).places().get(place));
  }

  public Mission withHomes(Homes newHomes) {
    return new Mission(
        name,
        version,
        startsMs,
        endsMs,
        windowMs,
        positionErrorM,
        agents,
        areas,
        rules,
        history,
        tolerance,
        newHomes);
  }

  /** 1, and one more for each time that its name had been enrolled before. */
  public int logNumber(int agent) {
    int earlier = service(agent).earlierLog();
    return earlier == ServicePeriod.FIRST_LOG ? 1 : 1 + logNumber(earlier);
  }

  /** Whether its name has been enrolled again. */
  public boolean isReplaced(int log) {
    return history.services().values().stream().anyMatch(later -> later.earlierLog() == log);
  }

  /** The start of the agent's first window. */
  public long joinsMs(int agent) {
    return Math.max(startOf(firstWindow()), service(agent).joinsMs());
  }

  /** Nothing that the agent did before this time happened, as far as the mission goes. */
  public long countsFromMs(int agent) {
    return Math.max(startsMs, service(agent).joinsMs());
  }

  /** Whether the roster says that it is stood down from the start. */
  public boolean isStored(int agent) {
    return service(agent).standDowns().holds(0);
  }

  /** For a mission as files state it: these agents are stored, and no others. */
  public Mission withStored(IntPredicate stored) {
    Map<Integer, ServicePeriod> services =
        IntStream.range(0, agents.size())
            .filter(stored)
            .boxed()
            .collect(
                Collectors.toUnmodifiableMap(
                    agent -> agent, _ -> ServicePeriod.WHOLE.with(StandDowns.STORED)));
    return withContent(
        agents,
        areas,
        rules,
        new MissionHistory(history.changesFromMs(), services, history.revocations()));
  }

  /** Its roster position, unless it is stood down before it serves from there. */
  public @Nullable Fix startingFix(int agent) {
    return service(agent).standDowns().nextFromMs(-1) <= countsFromMs(agent)
        ? null
        : agents.get(agent).start();
  }

  /** The end of the last window that a revoked key of the agent can seal, or {@link #NO_END}. */
  public long trustedUntilMs(int agent) {
    Revocation revocation =
        history.revocations().isEmpty() ? null : history.revocations().get(agent);
    return revocation == null
        ? NO_END
        : Math.max(joinsMs(agent), startOf(windowOf(revocation.stolenMs())));
  }

  /** The same by only those revocations that the given version did not have. */
  public long trustedUntilMsSince(int knownChangeNumber, int agent) {
    Revocation revocation = history.revocations().get(agent);
    return revocation == null || revocation.changeNumber() <= knownChangeNumber
        ? NO_END
        : Math.max(joinsMs(agent), startOf(windowOf(revocation.stolenMsNewTo(knownChangeNumber))));
  }

  public Mission endingAt(long newEndsMs) {
    return new Mission(
        name,
        version,
        startsMs,
        newEndsMs,
        windowMs,
        positionErrorM,
        agents,
        areas,
        rules,
        history,
        tolerance,
        homes);
  }

  public Mission withTolerance(Tolerance newTolerance) {
    return new Mission(
        name,
        version,
        startsMs,
        endsMs,
        windowMs,
        positionErrorM,
        agents,
        areas,
        rules,
        history,
        newTolerance,
        homes);
  }

  public long windowOf(long timeMs) {
    return Math.floorDiv(timeMs, windowMs);
  }

  /**
   * The first of the <i>live</i> windows, whose work goes ahead of a backlog's: the present one,
   * and the one that has just ended.
   */
  public long firstLiveWindow(long nowMs) {
    return windowOf(nowMs) - 1;
  }

  public long startOf(long window) {
    return window * windowMs;
  }

  public long endOf(long window) {
    return (window + 1) * windowMs;
  }

  /**
   * From when an agent has no fix, if it gave none after {@code fixMs} and before {@code untilMs};
   * {@link #NO_END} if that is too short a silence. Windows that end before the silence is too long
   * are not held up to see whether it will be.
   */
  public long silentFromMs(long fixMs, long untilMs) {
    return tolerance.isNone() || untilMs - fixMs <= tolerance.silenceMs()
        ? NO_END
        : Math.max(fixMs, startOf(windowOf(fixMs + tolerance.silenceMs())));
  }

  /** The first edge of a window of the mission at or after that time. */
  public long edgeFrom(long timeMs) {
    return startOf(Math.max(firstWindow(), Math.ceilDiv(timeMs, windowMs)));
  }

  /** The types of event that its rules have made actions of. */
  public Set<String> ownActions() {
    return rules.stream().flatMap(RuleSpec::ownActions).collect(Collectors.toSet());
  }

  public long firstWindow() {
    return windowOf(startsMs);
  }

  public long lastWindow() {
    return windowOf(endsMs - 1);
  }

  public Mission withRules(List<RuleSpec> newRules) {
    return withContent(agents, areas, List.copyOf(newRules), history);
  }

  public Mission withAgents(List<AgentSpec> newAgents) {
    return withContent(newAgents, areas, rules, history);
  }

  public Mission withAreas(List<PlaceSpec> newAreas) {
    return withContent(agents, newAreas, rules, history);
  }

  public Mission withContent(
      List<AgentSpec> newAgents,
      List<PlaceSpec> newAreas,
      List<RuleSpec> newRules,
      MissionHistory newHistory) {
    return new Mission(
        name,
        version,
        startsMs,
        endsMs,
        windowMs,
        positionErrorM,
        newAgents,
        newAreas,
        newRules,
        newHistory,
        tolerance,
        homes);
  }
}
