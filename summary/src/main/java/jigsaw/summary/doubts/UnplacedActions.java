package jigsaw.summary.doubts;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.rule.Amounts;
import org.jspecify.annotations.Nullable;

/**
 * Joins like actions that one agent made in one second, with no fix between them, into one growing
 * doubt. Every place in reach holds each doubt, and an agent may emit many times a second.
 */
final class UnplacedActions {
  private final List<Doubt> growing = new ArrayList<>(0);

  boolean isEmpty() {
    return growing.isEmpty();
  }

  /** The earlier doubt with this action's added, or null if it must be one of its own. */
  @Nullable Doubt joined(Doubt action) {
    growing.removeIf(
        held -> held.fromMs() / 1000 != action.fromMs() / 1000 || held.fromMs() > action.fromMs());
    for (int i = 0; i < growing.size(); i++) {
      Doubt held = growing.get(i);
      if (held.rule() == action.rule()
          && held.place() == action.place()
          && held.late() == action.late()
          && held.terms() instanceof DoubtTerms.Unplaced(int kind, long amount)
          && held.terms().identity().equals(action.terms().identity())) {
        DoubtTerms both =
            new DoubtTerms.Unplaced(kind, Amounts.plus(amount, action.terms().amount()));
        growing.set(i, held.through(Math.max(held.throughMs(), action.throughMs()), both));
        return growing.get(i);
      }
    }
    return null;
  }

  void begin(Doubt action) {
    growing.add(action);
  }

  void endAll() {
    growing.clear();
  }

  void write(ByteWriter out) {
    out.list(growing, Doubt::write);
  }

  void restore(ByteReader in) {
    growing.addAll(in.list(Doubt::read));
  }
}
