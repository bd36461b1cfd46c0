package jigsaw.core.rule;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;

/** Turns one squad's durable events into facts for one rule. */
public interface Reducer {
  Track newTrack(int agent);

  /** Folds events, which it has seen before, for places that have been added since. */
  default void foldPast(int agent, List<Event> events, IntPredicate added) {}

  /**
   * Answers an event request; only a rule whose {@link PlaceState} raises event requests gets one.
   */
  default EventResponse respondTo(EventRequest eventRequest, FoldedEvents folded) {
    throw new MalformedException("rule " + eventRequest.rule() + " requests no events");
  }

  /** Does most of the reading that {@link #respondTo} would do for the request. */
  default Reading prepare(EventRequest eventRequest, FoldedEvents folded) {
    return Reading.DONE;
  }

  /** Does most of the reading that a request about the present would need. */
  default Reading readAhead(FoldedEvents folded) {
    return Reading.DONE;
  }

  /**
   * Its state has been carried over a change that applies from that time. See {@link
   * Summary#owedFromMs}.
   */
  default void changedFrom(long fromMs) {}

  /**
   * Takes from the reducer of a fold that was dropped what answers event requests until this one
   * has come as far.
   */
  default void inherit(Reducer dropped, FoldedEvents ofDropped, FoldedEvents own) {}

  /** Events up to this time have been passed over. Those that are still stored can be read. */
  default void skippedThrough(long timeMs) {}

  /** No more events before this time are awaited. Later state may go too, if there is much. */
  default void forgetBefore(long timeMs) {}

  default void write(ByteWriter out) {}

  default void restore(ByteReader in) {}

  /** Reading of stored events in short steps. It changes no answer, and may be left unfinished. */
  interface Reading {
    Reading DONE = () -> false;

    /** Returns whether more remains. */
    boolean step();
  }

  /** The events that the squad has folded. */
  interface FoldedEvents {
    List<Integer> members();

    RangeSet of(int agent);

    /** As if these stored events, by agent, were folded too. */
    FoldedEvents with(Map<Integer, RangeSet> more);

    /** No event that has expired is dated later. */
    long expiredThroughMs();

    RangeSet expiredOf(int agent);

    /** Whether a scan would miss none of those events. */
    boolean holds(int agent, RangeSet numbers);

    /** False while a scan would miss events that await their repair. */
    boolean isWhole();

    /** Whether {@link #scan} would answer at once. If not, it will after the next step. */
    boolean isAtHand(int agent, long fromMs, long toMs);

    /** At least the agent's folded events with times in {@code [fromMs, toMs)}, each once. */
    void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches);
  }
}
