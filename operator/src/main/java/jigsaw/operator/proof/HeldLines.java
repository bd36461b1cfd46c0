package jigsaw.operator.proof;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import jigsaw.files.text.InputException;

/** Holds lines in a temporary file, since a proof's logs may not fit in memory. */
final class HeldLines implements AutoCloseable {
  private final FileChannel file;
  private final Writer out;

  HeldLines() {
    try {
      file =
          FileChannel.open(
              Files.createTempFile("jigsaw-proof", ".jsonl"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw failure(e);
    }
    out = Channels.newWriter(file, StandardCharsets.UTF_8);
  }

  void add(String line) {
    try {
      out.append(line).append('\n');
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Gives all the lines in order. Add no more afterwards. */
  void giveTo(Consumer<String> lines) {
    try {
      out.flush();
      BufferedReader in =
          new BufferedReader(Channels.newReader(file.position(0), StandardCharsets.UTF_8));
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        lines.accept(line);
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private static InputException failure(IOException cause) {
    return InputException.of(System.getProperty("java.io.tmpdir"), cause);
  }
}
