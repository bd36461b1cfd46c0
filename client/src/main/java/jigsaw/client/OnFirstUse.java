package jigsaw.client;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value that is worked out when it is first wanted. Any thread may ask for it. */
final class OnFirstUse<T> implements Supplier<T> {
  private final Supplier<T> make;
  private @Nullable T value;

  OnFirstUse(Supplier<T> make) {
    this.make = make;
  }

  @Override
  public synchronized T get() {
    if (value == null) {
      value = make.get();
    }
    return value;
  }
}
