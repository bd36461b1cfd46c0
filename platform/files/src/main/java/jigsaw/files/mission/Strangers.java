package jigsaw.files.mission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives numbers, beyond any mission's, to the names that a reader's mission lacks. Thread-safe. */
final class Strangers {
  static final int FIRST = 1 << 30;

  /** A rule, a place, or one of an agent's logs. */
  record Stranger(String name, int log) {}

  private final List<Stranger> met = new ArrayList<>();
  private final Map<Stranger, Integer> numbers = new HashMap<>();

  synchronized int numberOf(String name, int log) {
    return numbers.computeIfAbsent(
        new Stranger(name, log),
        stranger -> {
          met.add(stranger);
          return FIRST + met.size() - 1;
        });
  }

  synchronized Stranger numbered(int number) {
    return met.get(number - FIRST);
  }
}
