package jigsaw.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jigsaw.agent.spool.KnownRow;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.ServicePeriod;
import org.jspecify.annotations.Nullable;

/**
 * What the roster lets the robot do. The agent hears of a change late if it is out of range, and a
 * restart takes it back to its enrolment.
 */
final class AllowedActions {
  private final Staging staging;
  private final RosterHistory enrolled;
  private final Supplier<Mission> mission;
  private RosterHistory roster;
  private boolean isClustersWord;

  AllowedActions(Staging staging, RosterHistory enrolled, Supplier<Mission> mission) {
    this.mission = mission;
    this.staging = staging;
    this.enrolled = enrolled;
    roster = enrolled;
  }

  void follow(RosterHistory latest) {
    roster = latest;
    isClustersWord = true;
  }

  /** What is allowed at some time of that span and is not reported, if anything. */
  @Nullable Concerns beyond(Concerns reported, long fromMs, long throughMs) {
    AgentSpec row = roster.loosestDuring(fromMs, throughMs);
    Stream<String> allowed =
        Stream.concat(actionsOf(row).stream(), namedFor(row).map(Concerns::label));
    KnownRow known = staging.knownRow();
    if (known != null && isForgotten(known) && known.fromMs() <= throughMs) {
      allowed = Stream.concat(allowed, known.actions().stream());
    }
    return lacking(allowed, reported);
  }

  /** The doubt, once, for what new rows have allowed before that time and is not reported. */
  List<Event> catchUp(Concerns reported, long untilMs) {
    KnownRow stored = staging.knownRow();
    if (stored != null && (stored.fromMs() == roster.amendedMs() || isForgotten(stored))) {
      return List.of();
    }
    KnownRow known = stored == null ? latestOf(enrolled) : stored;
    staging.setKnownRow(latestOf(roster));
    List<Event> blinds = new ArrayList<>();
    for (ServicePeriod.Row before : roster.service().earlierRows()) {
      long fromMs = before.untilMs();
      if (known.fromMs() < fromMs && fromMs < untilMs) {
        ServicePeriod.Row row = roster.rowAt(fromMs);
        Stream<String> added =
            actionsOf(row.spec()).stream().filter(word -> !known.actions().contains(word));
        Concerns lacking = lacking(added, reported);
        if (lacking != null) {
          blinds.add(Event.blind(fromMs, 0, 0, Math.min(row.untilMs(), untilMs), lacking));
        }
      }
    }
    return blinds;
  }

  /** What a source reports that names nothing, and does not give the position. */
  Concerns everyAction() {
    return namedFor(roster.latest()).reduce(Concerns.BUILT_IN_ACTIONS, Concerns::and);
  }

  /**
   * No roster column lists a robot's own types, so it may do any that a rule for its tags names.
   */
  private Stream<Concerns> namedFor(AgentSpec row) {
    return mission.get().rules().stream()
        .filter(rule -> rule.tags().isEmpty() || row.hasAnyOf(rule.tags()))
        .flatMap(rule -> rule.ownAction().stream())
        .map(Concerns::action);
  }

  /** After a restore, the cluster's own roster may be the older one. */
  private boolean isForgotten(KnownRow known) {
    return known.fromMs() > roster.amendedMs() && !isClustersWord;
  }

  private static KnownRow latestOf(RosterHistory rows) {
    return new KnownRow(rows.amendedMs(), actionsOf(rows.latest()));
  }

  private static @Nullable Concerns lacking(Stream<String> actions, Concerns reported) {
    return actions
        .map(Concerns::new)
        .filter(action -> !reported.includes(action))
        .reduce(Concerns::and)
        .orElse(null);
  }

  private static List<String> actionsOf(AgentSpec row) {
    return Stream.concat(
            row.kinds().stream().map(Concerns::collect),
            row.maxEmit() > 0 ? Stream.of(Concerns.EMIT) : Stream.empty())
        .map(Concerns::label)
        .toList();
  }
}
