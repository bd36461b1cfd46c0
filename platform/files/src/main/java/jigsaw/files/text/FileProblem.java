package jigsaw.files.text;

/**
 * Something wrong with, or worth saying about, a user's file.
 *
 * @param line counted from 1, or 0 if it concerns the whole file
 */
public record FileProblem(String file, long line, String cause) {
  @Override
  public String toString() {
    return file + (line > 0 ? ":" + line : "") + ": " + cause;
  }
}
