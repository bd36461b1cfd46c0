package jigsaw.cli.io;

import java.util.function.Consumer;
import jigsaw.files.text.FileProblem;

/** Tells the user, on standard error, what was repaired or ignored in a file. */
public final class Notes implements Consumer<FileProblem> {
  @Override
  public void accept(FileProblem note) {
    System.err.println(Output.printable("note: " + note));
  }
}
