package jigsaw.evidence.query;

import java.util.List;
import jigsaw.core.log.Event;

/** The answer to one request for an agent's durable events. */
public sealed interface EvidencePage {
  /** The next durable events in order of number. None means that there are no more. */
  record Events(List<Event> events) implements EvidencePage {}

  /** The next events, with these numbers, were durable and have been deleted. */
  record Expired(long first, long last) implements EvidencePage {}

  /** This replica cannot answer now. Ask another, or again later. */
  record Unavailable(String reason) implements EvidencePage {}
}
