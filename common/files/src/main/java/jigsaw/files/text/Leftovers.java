package jigsaw.files.text;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one object, or the columns of one table, that its reader has not used. Where the
 * format lists all names, it refuses them. Otherwise it refuses those that could change a verdict,
 * and reports the others.
 */
public final class Leftovers {
  private static final Pattern UNIT_KEY = Pattern.compile("\\b(units?|uom)\\b");
  private static final Pattern OTHER_UNIT =
      Pattern.compile(
          "\\b(kts?|knots|mph|kph|km ?h|(ft|cm) s|(ft|m) min|fpm|miles|nmi?|dm|yards|yds?)\\b");

  /** In capitals it is Michigan. */
  private static final Pattern MILES = Pattern.compile("\\bmi\\b");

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

  /** Whether the values under that name are the units of other values. */
  public static boolean holdsUnits(String name) {
    return UNIT_KEY.matcher(Spelling.words(name)).find();
  }

  /** Whether it names a unit of length or speed in which no bare number is read. */
  public static boolean namesOtherUnit(String text) {
    return OTHER_UNIT.matcher(Spelling.words(text)).find()
        || MILES.matcher(text).find()
        || Lengths.unitsIn(text).stream().anyMatch(unit -> unit != Lengths.Unit.M);
  }
}
