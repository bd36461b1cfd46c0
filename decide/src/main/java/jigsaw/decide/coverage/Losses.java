package jigsaw.decide.coverage;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.verdict.Missing;

/**
 * What agents that are declared lost may have done for one place, in a run of windows.
 *
 * @param exempt those of the missing that only {@link LostHistory} calls for
 * @param to the first window for which the list may differ
 */
public record Losses(List<Missing> missing, List<Missing> exempt, long to) {
  public static final Losses NONE = new Losses(List.of(), Long.MAX_VALUE);

  Losses(List<Missing> missing, long to) {
    this(missing, List.of(), to);
  }

  Losses plus(Losses other) {
    return other.missing.isEmpty()
        ? until(other.to)
        : new Losses(
            Stream.concat(missing.stream(), other.missing.stream()).toList(),
            Stream.concat(exempt.stream(), other.exempt.stream()).toList(),
            Math.min(to, other.to));
  }

  Losses until(long window) {
    return window >= to ? this : new Losses(missing, exempt, window);
  }

  /** Lost history can have shown nothing stronger, and may have shown this as complete. */
  public Losses besideViolation() {
    List<Missing> owed = new ArrayList<>(missing);
    exempt.forEach(owed::remove);
    return new Losses(owed, to);
  }
}
