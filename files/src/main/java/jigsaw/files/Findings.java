package jigsaw.files;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Gathers what is wrong with a mission's files, so that the user hears all of it at once. */
final class Findings {
  private final Set<Problem> errors = new LinkedHashSet<>();
  private final Set<Problem> noted = new HashSet<>();
  private final Consumer<Problem> notes;

  /** Whether the mission may name only files beside it, as one that came over the network may. */
  boolean confined;

  Findings(Consumer<Problem> notes) {
    this.notes = notes;
  }

  void error(Path file, long line, String cause) {
    errors.add(new Problem(file.toString(), line, cause));
  }

  void errors(InputException failure) {
    errors.addAll(failure.problems());
  }

  /**
   * Says that something was repaired or ignored. Rules may share a file, so repeats are dropped.
   */
  void note(Path file, long line, String remark) {
    Problem note = new Problem(file.toString(), line, remark);
    if (noted.add(note)) {
      notes.accept(note);
    }
  }

  boolean anyErrorIn(Path file) {
    return errors.stream().anyMatch(error -> error.file().equals(file.toString()));
  }

  void throwIfAny() {
    if (!errors.isEmpty()) {
      Comparator<Problem> order =
          Comparator.comparing(Problem::file).thenComparingLong(Problem::line);
      throw new InputException(errors.stream().sorted(order).toList());
    }
  }
}
