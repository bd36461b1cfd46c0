package jigsaw.operator.reconstruction;

import jigsaw.core.log.Event;

/** Reads what a region's logs say of a period. */
public interface PeriodReader {
  /**
   * Gives the sink an agent's events in order, from the last one before the period through the
   * first one after it. Earlier ones may come too. It blocks.
   *
   * @return false if some could not be read
   */
  boolean read(int agent, long fromMs, long toMs, Sink sink);

  /** Takes one agent's log. */
  interface Sink {
    /** False if it wants no more. */
    boolean accept(Event event);

    void expired(long firstSeq, long lastSeq);
  }
}
