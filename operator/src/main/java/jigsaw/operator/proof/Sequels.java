package jigsaw.operator.proof;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import jigsaw.core.bytes.MalformedException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Adds to a bundle the later parts of logs on which its Clears rest. A fix or a {@code recovered}
 * may have lifted doubt long after the last window that is claimed.
 */
final class Sequels {
  /** Gives the lines of an agent's log through a window. */
  interface Reader {
    List<String> lines(int agent, long window);
  }

  /** Each step reads a whole log again, so they grow fast. */
  private static final int GROWTH = 8;

  /** Years, even with windows of a second. */
  private static final long MOST_AHEAD_WINDOWS = 1L << 27;

  private final Consumer<String> out;
  private final Map<Integer, String> lastLines = new HashMap<>();
  private final Map<Integer, Long> readThrough = new HashMap<>();
  private @Nullable Verifier rehearsal;

  Sequels(JsonNode header, boolean anyClear, Consumer<String> out) {
    this.out = out;
    if (anyClear) {
      rehearse(() -> rehearsal = Verifier.rehearsal(header));
    }
  }

  /** Writes the next lines of an agent's log. */
  void write(int agent, List<String> lines) {
    for (String line : lines) {
      out.accept(line);
      lastLines.put(agent, line);
      Optional.ofNullable(rehearsal).ifPresent(verifier -> rehearse(() -> verifier.read(line)));
    }
  }

  /** Goes on with each log for as long as its agent's doubt stands against a Clear. */
  void complete(long lastClaimedWindow, Reader reader) {
    for (long ahead = 1; ahead <= MOST_AHEAD_WINDOWS; ahead *= GROWTH) {
      for (int agent : doubted()) {
        List<String> lines = reader.lines(agent, lastClaimedWindow + ahead);
        int next = firstUnwritten(agent, lines);
        // Only a marker lifts doubt, so the log ends with one.
        while (next > 0 && next < lines.size() && doubted().contains(agent)) {
          write(agent, List.of(lines.get(next++)));
          addMatesOf(agent, reader);
        }
      }
    }
  }

  private void addMatesOf(int agent, Reader reader) {
    Map<Integer, Long> mates = rehearsal == null ? Map.of() : rehearsal.matesAwaitedBy(agent);
    mates.forEach(
        (mate, window) -> {
          if (!window.equals(readThrough.put(mate, window))) {
            List<String> lines = reader.lines(mate, window);
            int next = firstUnwritten(mate, lines);
            if (next > 0 || !lastLines.containsKey(mate)) {
              write(mate, lines.subList(next, lines.size()));
            }
          }
        });
  }

  private int firstUnwritten(int agent, List<String> lines) {
    return lines.lastIndexOf(lastLines.getOrDefault(agent, "")) + 1;
  }

  private Set<Integer> doubted() {
    return rehearsal == null ? Set.of() : rehearsal.doubted();
  }

  /** No sequel mends a bundle that is rejected. The check of the finished one says why. */
  private void rehearse(Runnable step) {
    try {
      step.run();
    } catch (MalformedException | Verifier.RejectedException e) {
      rehearsal = null;
    }
  }
}
