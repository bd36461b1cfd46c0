package jigsaw.cli.io;

import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Standard output, in UTF-8 whatever the locale. Unlike System.out it reports a failed write. */
public final class Output implements AutoCloseable {
  /** What could move the cursor, recolour the terminal or reorder a line. */
  private static final Pattern UNPRINTABLE =
      Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202A-\\u202E\\u2066-\\u2069]");

  /** Begins an indented line in {@link #text}. */
  public static final String DETAIL = "\n    ";

  private final Writer out =
      new BufferedWriter(
          new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), StandardCharsets.UTF_8),
          1 << 16);

  /** The reader has gone, as after {@code | head}. */
  public static final class ClosedException extends RuntimeException {
    ClosedException(IOException cause) {
      super(cause);
    }
  }

  /** A line for a program. */
  public void data(String line) {
    try {
      out.append(line).append('\n');
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** A headline and any indented details, for a person. */
  public void text(String text) {
    data(
        Stream.of(text.split(DETAIL, -1))
            .map(Output::printable)
            .collect(Collectors.joining(DETAIL)));
  }

  public void flush() {
    try {
      out.flush();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    flush();
  }

  public static String printable(String text) {
    return UNPRINTABLE
        .matcher(text)
        .replaceAll(
            found -> Matcher.quoteReplacement("\\u%04x".formatted((int) found.group().charAt(0))));
  }

  private static RuntimeException failure(IOException e) {
    boolean readerLeft = String.valueOf(e.getMessage()).contains("Broken pipe");
    return readerLeft ? new ClosedException(e) : new UncheckedIOException(e);
  }
}
