package jigsaw.agent.mission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jigsaw.agent.spool.KnownRow;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import org.jspecify.annotations.Nullable;

/**
 * What the roster and the rules let the robot do. The agent hears of a change late if it is out of
 * range, and its silence until then is no evidence.
 */
public final class AllowedActions {
  private final Staging staging;
  private final Supplier<Mission> mission;
  private final KnownRow enrolled;
  private RosterHistory roster;
  private KnownRow latest;
  private boolean isClustersWord;

  public AllowedActions(Staging staging, Mission enrolledIn, int agent, Supplier<Mission> mission) {
    this.mission = mission;
    this.staging = staging;
    roster = enrolledIn.rosterHistory(agent);
    enrolled = latestOf(roster, enrolledIn);
    latest = enrolled;
  }

  public void follow(RosterHistory rows, boolean fromCluster) {
    roster = rows;
    latest = latestOf(rows, mission.get());
    isClustersWord = fromCluster;
  }

  /** What is allowed at some time of that span and is not reported, if anything. */
  public @Nullable Concerns beyond(Concerns reported, long fromMs, long throughMs) {
    AgentSpec row = roster.loosestDuring(fromMs, throughMs);
    Stream<String> allowed =
        row.equals(roster.latest())
            ? latest.actions().stream()
            : actionsSinceMs(row, mission.get()).keySet().stream();
    KnownRow known = staging.knownRow();
    if (known != null && isForgotten(known) && known.fromMs() <= throughMs) {
      allowed = Stream.concat(allowed, known.actions().stream());
    }
    return lacking(allowed, reported);
  }

  /**
   * The doubt, once, for what new rows and rules have allowed before that time and is not reported.
   */
  public List<Event> catchUp(Concerns reported, long untilMs) {
    KnownRow stored = staging.knownRow();
    if (stored != null && (stored.equals(latest) || isForgotten(stored))) {
      return List.of();
    }
    KnownRow known = stored == null ? enrolled : stored;
    staging.setKnownRow(latest);
    List<Event> blinds = new ArrayList<>();
    for (long rowFromMs = known.fromMs(); rowFromMs < untilMs; ) {
      ServicePeriod.Row row = roster.statedAt(rowFromMs);
      long endMs = Math.min(row.untilMs(), untilMs);
      for (Map.Entry<String, Long> since : actionsSinceMs(row.spec(), mission.get()).entrySet()) {
        long fromMs = Math.max(rowFromMs, since.getValue());
        Concerns action = new Concerns(since.getKey());
        boolean isNews = known.fromMs() < fromMs && !known.actions().contains(since.getKey());
        if (isNews && fromMs < endMs && !reported.includes(action)) {
          blinds.add(Event.blind(fromMs, 0, 0, endMs, action));
        }
      }
      rowFromMs = endMs;
    }
    blinds.sort(Comparator.comparingLong(Event::timeMs));
    return blinds;
  }

  /** What a source reports that names nothing, and does not give the position. */
  public Concerns everyAction() {
    return latest.actions().stream()
        .map(Concerns::new)
        .filter(action -> !Concerns.BUILT_IN_ACTIONS.includes(action))
        .reduce(Concerns.BUILT_IN_ACTIONS, Concerns::and);
  }

  /**
   * Whether an earlier run knew more, as when its briefing is lost. After a restore, the cluster's
   * own mission may be the older one.
   */
  private boolean isForgotten(KnownRow known) {
    return !isClustersWord
        && (known.fromMs() > latest.fromMs()
            || (known.fromMs() == latest.fromMs()
                && !latest.actions().containsAll(known.actions())));
  }

  private static KnownRow latestOf(RosterHistory rows, Mission mission) {
    return new KnownRow(
        rows.amendedMs(), List.copyOf(actionsSinceMs(rows.latest(), mission).keySet()));
  }

  private static @Nullable Concerns lacking(Stream<String> actions, Concerns reported) {
    return actions
        .map(Concerns::new)
        .filter(action -> !reported.includes(action))
        .reduce(Concerns::and)
        .orElse(null);
  }

  /**
   * The word for each action that the row allows, and from when it counts. No roster column lists a
   * robot's own types, so it may do any that a rule for its tags names.
   */
  private static Map<String, Long> actionsSinceMs(AgentSpec row, Mission mission) {
    Map<String, Long> sinceMs = new LinkedHashMap<>();
    row.kinds().forEach(kind -> sinceMs.put(Concerns.collect(kind).label(), 0L));
    if (row.maxEmit() > 0) {
      sinceMs.put(Concerns.EMIT.label(), 0L);
    }
    for (RuleSpec rule : mission.rules()) {
      for (String type : rule.ownActionsOf(row).toList()) {
        long fromMs = rule.places().stream().mapToLong(at -> at.span().fromMs()).min().orElse(0);
        sinceMs.merge(Concerns.action(type).label(), fromMs, Math::min);
      }
    }
    return sinceMs;
  }
}
