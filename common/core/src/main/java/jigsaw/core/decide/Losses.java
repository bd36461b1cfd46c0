package jigsaw.core.decide;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.verdict.Missing;

/**
 * What agents that are declared lost may have done for one place, in a run of windows.
 *
 * @param to the first window for which the list may differ
 */
record Losses(List<Missing> missing, long to) {
  static final Losses NONE = new Losses(List.of(), Long.MAX_VALUE);

  Losses plus(Losses other) {
    return other.missing.isEmpty()
        ? until(other.to)
        : new Losses(
            Stream.concat(missing.stream(), other.missing.stream()).toList(),
            Math.min(to, other.to));
  }

  Losses until(long window) {
    return window >= to ? this : new Losses(missing, window);
  }
}
