package jigsaw.evidence.store;

import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;

/** An agent's other account of numbers, or of a window, for which one is already stored. */
public sealed interface Conflict {
  /** Other content for stored numbers. */
  record OfEvents(EventBatch batch) implements Conflict {}

  /** Another marker for a stored window. */
  record OfMarker(Marker marker) implements Conflict {}
}
