package jigsaw.core.rule;

import java.util.List;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.EventRange;

/**
 * The part of a place's state that is peculiar to a rule with a least number. Missing evidence can
 * only hide the breach of any other rule, but it could make up this one's number. So facts alone
 * prove nothing, and the shard asks again whenever less is missing.
 *
 * <p>Such a state gives as its {@link NearMisses#promisedWindows} all windows in which what is
 * certain does not keep the rule, since further facts may yet do so.
 */
public interface Shortfall {
  /**
   * The windows of {@code [fromWindow, toWindow)} that fall short even if every uncertain piece,
   * these unplaced ones and all that the suspects could have done are counted towards the number.
   */
  RangeSet shortWindows(
      long fromWindow,
      long toWindow,
      List<UnplacedPiece> unplaced,
      List<PlaceState.Suspect> suspects);

  /** Those that a logged stay triggers, and in which the logged presence alone falls short. */
  default RangeSet triggeredAsLogged(long fromWindow, long toWindow) {
    return new RangeSet();
  }

  /** Whether the agent could add to the number at some time from then on. */
  boolean counts(int agent, long sinceMs);

  /** The events to show with a Violation of these windows. There may be none. */
  List<EventRange> eventsOf(long fromWindow, long toWindow);
}
