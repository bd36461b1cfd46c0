package jigsaw.files.text;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one object, or the columns of one table, that its reader has not used. Where the
 * format lists all names, it refuses them. Otherwise it refuses those that could change a verdict,
 * and reports the others.
 */
public final class Leftovers {
  private final Set<String> names;

  public Leftovers(Collection<String> given) {
    names = new LinkedHashSet<>(given);
  }

  /** Takes out names that were used, or that the user has said to ignore. */
  public Leftovers but(Collection<String> used) {
    used.forEach(names::remove);
    return this;
  }

  public List<String> names() {
    return List.copyOf(names);
  }

  /** Throws IllegalArgumentException for the first that is none of these. */
  public void allowOnly(List<String> known) {
    for (String name : names) {
      if (!known.contains(name)) {
        throw new IllegalArgumentException(Spelling.unknown("key", name, known));
      }
    }
  }

  /** The wanted name that this one is but for a slip or a unit, or null. */
  public static @Nullable String meant(String name, Collection<String> wanted) {
    return wanted.stream()
        .filter(each -> Spelling.plain(each).equals(Lengths.withoutUnit(name)))
        .findFirst()
        .orElse(Spelling.misspelt(name, wanted));
  }
}
