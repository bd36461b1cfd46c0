package jigsaw.summary.retention;

import jigsaw.core.log.Event;
import jigsaw.core.log.Marker;
import org.jspecify.annotations.Nullable;

/** One agent's stored log after its base, as far as it can be read. */
public interface AgedLog {
  /** The events up to this number all arrived long enough ago to expire. */
  long agedThroughSeq();

  /** The next marker that arrived long enough ago, in the order of windows, or null. */
  @Nullable Marker nextAgedMarker();

  /**
   * The event, or null. Some that follow the aged ones can be read too. Reading in order is cheap.
   */
  @Nullable Event event(long seq);
}
