package jigsaw.agent.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleBiFunction;
import jigsaw.core.log.Event;
import org.jspecify.annotations.Nullable;

/**
 * Pairs two accounts of the same collects as a whole. Taking the nearest for each in turn would
 * shift a quick series by one wherever an account lacks one.
 */
public final class Alignment {
  /** By their indexes. */
  public record Pair(int row, int logged) {}

  private record Chain(Pair last, @Nullable Chain before, long worth, double misfit) {}

  private Alignment() {}

  /**
   * Pairs in order, within the slack: the most of those that are required, then the most in all,
   * and then the best fit. Both lists are in time order. An infinite misfit forbids a pair.
   */
  public static List<Pair> of(
      List<Event> rows,
      List<Event> logged,
      long slackMs,
      Predicate<Event> required,
      ToDoubleBiFunction<Event, Event> misfit) {
    // For each n, the best chain of the rows so far within the first n that are logged.
    List<Chain> best = new ArrayList<>(List.of(new Chain(new Pair(-1, -1), null, 0, 0)));
    int first = 0;
    for (int row = 0; row < rows.size(); row++) {
      long timeMs = rows.get(row).timeMs();
      for (; first < logged.size() && logged.get(first).timeMs() < timeMs - slackMs; first++) {
        extend(best, first + 1);
      }
      Chain before = best.get(first);
      for (int n = first; n < logged.size() && logged.get(n).timeMs() <= timeMs + slackMs; n++) {
        extend(best, n + 1);
        Chain without = best.get(n + 1);
        Chain with =
            new Chain(
                new Pair(row, n),
                before,
                before.worth + (required.test(logged.get(n)) ? 1L << Integer.SIZE : 1),
                before.misfit + misfit.applyAsDouble(rows.get(row), logged.get(n)));
        Chain other = better(without, best.get(n));
        best.set(n + 1, Double.isFinite(with.misfit) ? better(other, with) : other);
        before = without;
      }
    }
    List<Pair> pairs = new ArrayList<>();
    for (Chain chain = best.getLast(); chain.before != null; chain = chain.before) {
      pairs.add(chain.last);
    }
    return pairs.reversed();
  }

  private static void extend(List<Chain> best, int index) {
    if (best.size() == index) {
      best.add(best.getLast());
    }
  }

  private static Chain better(Chain one, Chain other) {
    return other.worth > one.worth || (other.worth == one.worth && other.misfit < one.misfit)
        ? other
        : one;
  }
}
