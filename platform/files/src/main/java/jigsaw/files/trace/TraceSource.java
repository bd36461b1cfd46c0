package jigsaw.files.trace;

import org.jspecify.annotations.Nullable;

/** A stream of trace lines, from a file or from the generator. Not thread-safe. */
public interface TraceSource extends AutoCloseable {
  /**
   * The next line, or null after the last.
   *
   * @throws InputException if the input is bad
   */
  @Nullable TraceLine next();

  @Override
  default void close() {}
}
