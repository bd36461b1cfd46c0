package jigsaw.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.agent.spool.KnownRow;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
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
  private RosterHistory roster;
  private boolean isClustersWord;

  AllowedActions(Staging staging, RosterHistory enrolled) {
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
    Stream<String> allowed = actionsOf(roster.loosestDuring(fromMs, throughMs)).stream();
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
        .filter(action -> !isReported(action, reported))
        .reduce(Concerns::and)
        .orElse(null);
  }

  private static boolean isReported(Concerns action, Concerns reported) {
    // No kind has an empty name, so only a source of all collections reports that one.
    return action.emissions()
        ? reported.emissions()
        : reported.collectionOf(action.kinds().stream().findAny().orElse(""));
  }

  private static List<String> actionsOf(AgentSpec row) {
    return Stream.concat(
            row.kinds().stream().map(Concerns::collect),
            row.maxEmit() > 0 ? Stream.of(Concerns.EMIT) : Stream.empty())
        .map(Concerns::label)
        .toList();
  }
}
