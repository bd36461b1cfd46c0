package jigsaw.node.http.feed;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import jigsaw.api.feed.Focus;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;

/**
 * Chooses the records of a narrowed feed. A reader that gets another place's Unknown, since it
 * awaits the reader's agent, is owed the record that ends it, which names that agent no more.
 *
 * <p>A confined reader may not see that record, and a cursor cannot say which endings are owed. So
 * its feed has no such Unknown.
 */
final class OwedEndings {
  private final Focus focus;
  private final Map<Long, RangeSet> owedByPlace = new HashMap<>();
  private boolean isResuming;

  /** Any place's windows that begin before this time may have been given as Unknown. */
  private long unaccountedBeforeMs;

  /** {@code resumes} says that the reader may have had earlier records. */
  OwedEndings(Focus focus, boolean resumes) {
    this.focus = focus;
    isResuming = resumes;
  }

  /** Takes the feed's next record, and says whether the reader gets it. */
  boolean admits(Verdict record, long decidedMs, Mission mission) {
    if (!focus.maySeeOtherPlaces()) {
      return focus.concerns(record) && !focus.isOfOthers(record);
    }
    if (isResuming) {
      isResuming = false;
      unaccountedBeforeMs =
          hasUnboundedAgent(mission)
              ? mission.startOf(mission.windowOf(decidedMs - Verdict.OVERDUE_MS))
              : 0;
    }
    boolean concerns = focus.concerns(record);
    if (record.rule() == Verdict.LIMITS
        || mission.isForeign(record.rule(), record.place())
        || focus.holds(record.subject())) {
      return concerns;
    }
    long place = HotPlaces.key(record.rule(), record.place());
    RangeSet owed = owedByPlace.getOrDefault(place, new RangeSet());
    boolean isOwed = owed.intersects(record.fromMs(), record.toMs() - 1);
    boolean isOpen = record.answer() == Answer.UNKNOWN;
    if (isOpen && concerns) {
      owed.add(record.fromMs(), record.toMs() - 1);
    } else if (!isOpen) {
      owed.remove(record.fromMs(), record.toMs() - 1);
    }
    owedByPlace.compute(place, (_, _) -> owed.isEmpty() ? null : owed);
    return concerns
        || isOwed
        || ((!isOpen || record.settled()) && record.fromMs() < unaccountedBeforeMs);
  }

  /** The places that any other agent can block are the reader's own. */
  private boolean hasUnboundedAgent(Mission mission) {
    return IntStream.range(0, mission.agents().size())
        .filter(agent -> focus.holds(new Verdict.Subject(Verdict.LIMITS, agent, 0, Mission.NO_END)))
        .mapToObj(mission.agents()::get)
        .anyMatch(agent -> agent.rangeLimit() == null && agent.area() == AgentSpec.NO_AREA);
  }
}
