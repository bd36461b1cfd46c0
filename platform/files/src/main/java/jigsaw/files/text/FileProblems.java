package jigsaw.files.text;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Gathers what is wrong with a mission's files, so that the user hears all of it at once. */
public final class FileProblems {
  private final Set<FileProblem> errors = new LinkedHashSet<>();
  private final Set<FileProblem> noted = new HashSet<>();
  private final Consumer<FileProblem> notes;

  /** Whether the mission may name only files beside it, as one that came over the network may. */
  public boolean confined;

  public FileProblems(Consumer<FileProblem> notes) {
    this.notes = notes;
  }

  public void error(Path file, long line, String cause) {
    errors.add(new FileProblem(file.toString(), line, cause));
  }

  public void errors(InputException failure) {
    errors.addAll(failure.problems());
  }

  /**
   * Says that something was repaired or ignored. Rules may share a file, so repeats are dropped.
   */
  public void note(Path file, long line, String remark) {
    FileProblem note = new FileProblem(file.toString(), line, remark);
    if (noted.add(note)) {
      notes.accept(note);
    }
  }

  public boolean anyErrorIn(Path file) {
    return errors.stream().anyMatch(error -> error.file().equals(file.toString()));
  }

  public void throwIfAny() {
    if (!errors.isEmpty()) {
      Comparator<FileProblem> order =
          Comparator.comparing(FileProblem::file).thenComparingLong(FileProblem::line);
      throw new InputException(errors.stream().sorted(order).toList());
    }
  }
}
