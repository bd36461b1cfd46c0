package jigsaw.client.reading;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value that is worked out when it is first wanted. Any thread may ask for it. */
public final class OnFirstUse<T> implements Supplier<T> {
  private final Supplier<T> make;
  private @Nullable T value;

  public OnFirstUse(Supplier<T> make) {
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
