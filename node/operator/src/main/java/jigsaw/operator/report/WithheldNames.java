package jigsaw.operator.report;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Unicode;
import org.jspecify.annotations.Nullable;

/**
 * Takes out of an order's reason the names that a report must not give. One order may change
 * several clients' places, and its reason may name them all.
 */
final class WithheldNames {
  private static final String WITHHELD = "[withheld]";

  private final Supplier<List<Mission>> missions;
  private final Collection<String> shown;
  private final boolean agentsToo;
  private final Map<String, String> done = new HashMap<>();

  /** In small letters, and the longest first, since one name may hold another. */
  private @Nullable List<String> names;

  /**
   * Withholds the missions' places and permits but for the shown ones. It asks for the missions
   * only once there is a reason, since those of other regions may have to be read first.
   */
  WithheldNames(Supplier<List<Mission>> missions, Collection<String> shown, boolean agentsToo) {
    this.missions = missions;
    this.shown = shown;
    this.agentsToo = agentsToo;
  }

  private List<String> findNames() {
    Set<String> all = new HashSet<>();
    for (Mission mission : missions.get()) {
      if (agentsToo) {
        mission.agents().forEach(agent -> all.add(folded(agent.name())));
      }
      for (PlaceSpec place :
          mission.rules().stream().flatMap(one -> one.places().stream()).toList()) {
        all.add(folded(place.name()));
        place.terms().permits().forEach(permit -> all.add(folded(permit.name())));
      }
    }
    shown.forEach(name -> all.remove(folded(name)));
    // A place may be named 2, and "raised to 2" must stay readable.
    return all.stream()
        .filter(name -> name.codePoints().anyMatch(Character::isLetter))
        .sorted(Comparator.comparingInt(String::length).reversed().thenComparing(name -> name))
        .toList();
  }

  String takenOutOf(String reason) {
    return done.computeIfAbsent(reason, this::without);
  }

  private String without(String reason) {
    if (names == null) {
      names = findNames();
    }
    String text = Unicode.composed(reason);
    String folded = folded(reason);
    for (String name : names) {
      if (folded.contains(name)) {
        text =
            Pattern.compile(
                    "(?<![\\p{L}\\p{N}])" + Pattern.quote(name) + "(?![\\p{L}\\p{N}])",
                    Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE)
                .matcher(text)
                .replaceAll(WITHHELD);
      }
    }
    return text;
  }

  private static String folded(String name) {
    return Unicode.composed(name).toLowerCase(Locale.ROOT);
  }
}
