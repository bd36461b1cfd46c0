package jigsaw.judge;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The faults found in a run: a count of each kind, with the first few described. Thread-safe. */
public final class Findings {
  private static final int EXAMPLES = 5;

  private final Map<Fault, Long> counts = new EnumMap<>(Fault.class);
  private final Map<Fault, List<String>> examples = new EnumMap<>(Fault.class);

  synchronized void add(Fault fault, String description) {
    if (counts.merge(fault, 1L, Long::sum) <= EXAMPLES) {
      examples.computeIfAbsent(fault, f -> new ArrayList<>()).add(description);
    }
  }

  public synchronized boolean passed() {
    return counts.isEmpty();
  }

  public synchronized long count(Fault fault) {
    return counts.getOrDefault(fault, 0L);
  }

  public synchronized Set<Fault> faults() {
    return Set.copyOf(counts.keySet());
  }

  public synchronized List<String> lines() {
    List<String> lines = new ArrayList<>();
    examples.forEach(
        (fault, some) ->
            some.forEach(one -> lines.add(fault + " (" + counts.get(fault) + " in all): " + one)));
    return lines;
  }

  @Override
  public String toString() {
    return passed() ? "passed" : String.join("\n", lines());
  }
}
