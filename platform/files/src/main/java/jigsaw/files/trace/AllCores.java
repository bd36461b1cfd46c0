package jigsaw.files.trace;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Folds a trace's squads side by side. */
public final class AllCores {
  private AllCores() {}

  /** Each core takes the next number when it is free, since squads differ in size. */
  public static void forEach(int count, IntConsumer work) {
    AtomicInteger next = new AtomicInteger();
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            _ -> {
              for (int each = next.getAndIncrement(); each < count; each = next.getAndIncrement()) {
                work.accept(each);
              }
            });
  }
}
