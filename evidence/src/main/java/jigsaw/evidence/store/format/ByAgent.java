package jigsaw.evidence.store.format;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A value for each agent that has one, found by index. */
public final class ByAgent<T> {
  private final List<@Nullable T> values = new ArrayList<>();
  private final Supplier<T> create;

  public ByAgent(Supplier<T> create) {
    this.create = create;
  }

  public @Nullable T find(int agent) {
    return agent < values.size() ? values.get(agent) : null;
  }

  /** The agent's value, created if it has none. */
  public T get(int agent) {
    T value = find(agent);
    if (value == null) {
      while (values.size() <= agent) {
        values.add(null);
      }
      value = create.get();
      values.set(agent, value);
    }
    return value;
  }

  /** Takes the agent's value away, if it has one. */
  public @Nullable T remove(int agent) {
    return agent < values.size() ? values.set(agent, null) : null;
  }

  /** The agents that have a value, in ascending order. */
  public int[] agents() {
    return IntStream.range(0, values.size()).filter(agent -> values.get(agent) != null).toArray();
  }
}
