package jigsaw.files.text;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Bad input. Its message has one line for each problem, with the file, the line and the cause. */
public final class InputException extends RuntimeException {
  private static final long serialVersionUID = 1;
  public static final int MAX_SHOWN = 50;

  private final transient List<FileProblem> problems;

  public InputException(String file, long line, String cause) {
    this(List.of(new FileProblem(file, line, cause)));
  }

  public InputException(List<FileProblem> problems) {
    super(describe(problems));
    this.problems = List.copyOf(problems);
  }

  /** A file that could not be read or written. */
  public static InputException of(String file, IOException failure) {
    String cause =
        switch (failure) {
          case NoSuchFileException _ -> "no such file or folder";
          case AccessDeniedException _ -> "permission denied";
          default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        };
    InputException refusal = new InputException(file, 0, cause);
    refusal.initCause(failure);
    return refusal;
  }

  public List<FileProblem> problems() {
    return problems;
  }

  private static String describe(List<FileProblem> problems) {
    String shown =
        problems.stream()
            .limit(MAX_SHOWN)
            .map(FileProblem::toString)
            .collect(Collectors.joining("\n"));
    int more = problems.size() - MAX_SHOWN;
    return more > 0 ? shown + "\nand " + more + " more" : shown;
  }
}
