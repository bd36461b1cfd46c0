package jigsaw.core.change;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import jigsaw.core.text.Unicode;

/** A value as a plan's author found it, as they left it, and as it is now. */
record Versions<T>(T found, T planned, T present) {
  <F> Versions<F> of(Function<T, F> field) {
    return new Versions<>(field.apply(found), field.apply(planned), field.apply(present));
  }

  Stream<T> all() {
    return Stream.of(found, planned, present);
  }

  /** Whether the author changed it. */
  boolean isEdited() {
    return !Objects.equals(found, planned);
  }

  /** The author's value of a field if they changed it, and else the present one. */
  <F> F merged(Function<T, F> field) {
    return field.apply(of(field).isEdited() ? planned : present);
  }

  /** The present names, with those that the author added and without those that they removed. */
  List<String> mergedNames(Function<T, List<String>> field) {
    Versions<List<String>> names = of(field);
    return Stream.concat(
            names.planned.stream()
                .filter(
                    name ->
                        Unicode.contains(names.present, name)
                            || !Unicode.contains(names.found, name)),
            names.present.stream()
                .filter(
                    name ->
                        !Unicode.contains(names.planned, name)
                            && !Unicode.contains(names.found, name)))
        .toList();
  }
}
