package jigsaw.cli;

import java.util.function.Consumer;
import jigsaw.files.Problem;

/** Tells the user, on standard error, what was repaired or ignored in a file. */
final class Notes implements Consumer<Problem> {
  @Override
  public void accept(Problem note) {
    System.err.println(Output.printable("note: " + note));
  }
}
