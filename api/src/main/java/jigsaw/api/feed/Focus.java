package jigsaw.api.feed;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;

/** The agents and places that a reader asks about. Any thread may call it. */
public interface Focus {
  Focus ALL = (_, _) -> true;

  /** For {@link Verdict#LIMITS}, the place is an agent. */
  boolean holds(int rule, int place);

  default boolean holds(Verdict.Subject about) {
    return holds(about.rule(), about.place());
  }

  /** The windows that the reader asks about. An agent counts for the region that it was in then. */
  default List<Verdict.Subject> partsOf(Verdict.Subject about) {
    return holds(about) ? List.of(about) : List.of();
  }

  /**
   * The same for a record that {@link #concerns} the reader. One at another's place is cut to the
   * windows in which an agent that it names was the reader's.
   */
  default Stream<Verdict> partsOf(Verdict record) {
    if (record.rule() == Verdict.LIMITS) {
      return partsOf(record.subject()).stream()
          .map(part -> record.over(part.fromMs(), part.toMs(), record.events()));
    } else if (holds(record.subject())) {
      return Stream.of(record);
    }
    RangeSet times = new RangeSet();
    agentsOf(record)
        .mapToObj(agent -> partsOf(windowsOf(agent, record)))
        .flatMap(List::stream)
        .forEach(part -> times.add(part.fromMs(), part.toMs() - 1));
    return IntStream.range(0, times.rangeCount())
        .mapToObj(i -> Runs.part(record, times.first(i), times.last(i) + 1))
        .filter(this::concerns);
  }

  /**
   * When a place that it holds became one of the reader's. Earlier windows may have been rolled up
   * without it.
   */
  default long heldSinceMs(int rule, int place) {
    return 0;
  }

  /** Whether the agent is the reader's now. */
  default boolean holdsAgent(int agent) {
    return holds(Verdict.LIMITS, agent);
  }

  /** Whether the agent was the reader's in any of the record's windows. */
  default boolean heldAgentDuring(int agent, Verdict record) {
    return holds(windowsOf(agent, record));
  }

  /**
   * Whether the reader gets this record: for its place, or for an agent that it rests on or awaits.
   */
  default boolean concerns(Verdict verdict) {
    return holds(verdict.subject())
        || (verdict.rule() != Verdict.LIMITS
            && agentsOf(verdict).anyMatch(agent -> heldAgentDuring(agent, verdict)));
  }

  /** Whether the record is at none of the reader's places, and names none of its events. */
  default boolean isOfOthers(Verdict verdict) {
    return !holds(verdict.subject())
        && verdict.events().stream().noneMatch(range -> heldAgentDuring(range.agent(), verdict));
  }

  /** Whether the reader may learn of verdicts that do not {@link #concerns concern} it. */
  default boolean maySeeOtherPlaces() {
    return true;
  }

  /** What the reader is told of a record that {@link #concerns} it. */
  default Verdict shown(Verdict verdict) {
    return verdict;
  }

  /** The agents that a record rests on or awaits. */
  private static IntStream agentsOf(Verdict record) {
    IntStream restsOn = record.events().stream().mapToInt(EventRange::agent);
    return record.answer() == Answer.VIOLATION
        ? restsOn
        : IntStream.concat(restsOn, record.missing().stream().mapToInt(Missing::agent));
  }

  private static Verdict.Subject windowsOf(int agent, Verdict record) {
    return new Verdict.Subject(Verdict.LIMITS, agent, record.fromMs(), record.toMs());
  }
}
