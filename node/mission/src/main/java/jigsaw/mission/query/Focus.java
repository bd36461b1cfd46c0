package jigsaw.mission.query;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.verdict.Answer;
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

  /** The same for a record of an agent's limits. Any other stays whole. */
  default Stream<Verdict> partsOf(Verdict record) {
    return record.rule() != Verdict.LIMITS
        ? Stream.of(record)
        : partsOf(record.subject()).stream()
            .map(part -> record.over(part.fromMs(), part.toMs(), record.events()));
  }

  /**
   * When a place that it holds became one of the reader's. Earlier windows may have been rolled up
   * without it.
   */
  default long heldSinceMs(int rule, int place) {
    return 0;
  }

  default boolean holdsAgent(int agent) {
    return holds(Verdict.LIMITS, agent);
  }

  /**
   * Whether the reader gets this record: for its place, or for an agent that it rests on or awaits.
   */
  default boolean concerns(Verdict verdict) {
    return holds(verdict.subject())
        || (verdict.rule() != Verdict.LIMITS
            && (verdict.events().stream().anyMatch(range -> holdsAgent(range.agent()))
                || (verdict.answer() != Answer.VIOLATION
                    && verdict.missing().stream().anyMatch(gap -> holdsAgent(gap.agent())))));
  }

  /** Whether the record is at none of the reader's places, and names none of its events. */
  default boolean isOfOthers(Verdict verdict) {
    return !holds(verdict.subject())
        && verdict.events().stream().noneMatch(range -> holdsAgent(range.agent()));
  }

  /** Whether the reader may learn of verdicts that do not {@link #concerns concern} it. */
  default boolean maySeeOtherPlaces() {
    return true;
  }

  /** What the reader is told of a record that {@link #concerns} it. */
  default Verdict shown(Verdict verdict) {
    return verdict;
  }
}
