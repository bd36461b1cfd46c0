package jigsaw.server.http;

import java.util.function.Function;
import java.util.function.Supplier;
import jigsaw.mission.control.Configuration;
import org.jspecify.annotations.Nullable;

/** A value that is worked out from the configuration, and again when that has changed. */
final class Derived<T> implements Supplier<T> {
  private record Held<T>(Configuration source, T value) {}

  private final Supplier<Configuration> current;
  private final Function<Configuration, T> derive;
  private volatile @Nullable Held<T> held;

  Derived(Supplier<Configuration> current, Function<Configuration, T> derive) {
    this.current = current;
    this.derive = derive;
  }

  @Override
  public T get() {
    Configuration source = current.get();
    Held<T> last = held;
    if (last == null || last.source().revision() != source.revision()) {
      last = new Held<>(source, derive.apply(source));
      held = last;
    }
    return last.value();
  }
}
