package jigsaw.node.http.request;

import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import jigsaw.api.configuration.Configuration;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/**
 * A value that is worked out from the configuration, and again when that has changed. It can take
 * long in a large fleet, so of the requests that need it one does the work and the others wait.
 */
public final class Derived<T> implements Supplier<T> {
  private record Held<T>(long version, T value) {}

  private final Supplier<Configuration> current;
  private final ToLongFunction<Configuration> versionOf;
  private final Function<Configuration, T> derive;
  private volatile @Nullable Held<T> held;

  public Derived(Supplier<Configuration> current, Function<Configuration, T> derive) {
    this(current, Configuration::revision, derive);
  }

  Derived(
      Supplier<Configuration> current,
      ToLongFunction<Configuration> versionOf,
      Function<Configuration, T> derive) {
    this.current = current;
    this.versionOf = versionOf;
    this.derive = derive;
  }

  /** Outlasts changes of the placement, which come by the dozen while a node is replaced. */
  static <T> Derived<T> ofMission(Supplier<Configuration> current, Function<Mission, T> derive) {
    return new Derived<>(
        current, now -> now.mission().version(), now -> derive.apply(now.mission()));
  }

  @Override
  public T get() {
    Held<T> last = held;
    return last != null && last.version() == versionOf.applyAsLong(current.get())
        ? last.value()
        : renew();
  }

  private synchronized T renew() {
    Configuration source = current.get();
    Held<T> last = held;
    if (last == null || last.version() != versionOf.applyAsLong(source)) {
      last = new Held<>(versionOf.applyAsLong(source), derive.apply(source));
      held = last;
    }
    return last.value();
  }
}
