package jigsaw.operator.report;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.text.Unicode;
import org.jspecify.annotations.Nullable;

/**
 * Takes out of an order's reason the names that a report must not give. One order may change
 * several clients' places, and its reason may name them all.
 */
public final class WithheldNames {
  private static final String WITHHELD = "[withheld]";

  /** A place may be named 2, and "raised to 2" must stay readable. An area may have no name. */
  private static final Pattern TOO_SHORT_TO_TELL = Pattern.compile("\\P{L}{0,3}");

  /** Other scripts may write a name with no space or sign between it and the next word. */
  private static final String OF_A_WORD = "[\\p{IsLatin}\\p{IsGreek}\\p{IsCyrillic}\\p{N}]";

  private static final String NOT_WITHIN_A_WORD = "(?!(?<=%1$s)%1$s)".formatted(OF_A_WORD);

  /** {@code folded} is the same in small letters. */
  private record Name(String text, String folded) {}

  private final Supplier<List<Mission>> missions;
  private final Collection<String> shown;
  private final boolean agentsToo;
  private final Map<String, String> done = new HashMap<>();

  /** The longest first, since one name may hold another. */
  private @Nullable List<Name> names;

  /**
   * Withholds the missions' places, areas and permits but for the shown ones. It asks for the
   * missions only once there is a reason, since those of other regions may have to be read first.
   */
  WithheldNames(Supplier<List<Mission>> missions, Collection<String> shown, boolean agentsToo) {
    this.missions = missions;
    this.shown = shown;
    this.agentsToo = agentsToo;
  }

  /** Withholds what a reader cannot, because the parts that it may read lack those names. */
  public static WithheldNames beyond(List<Mission> readable, Supplier<List<Mission>> missions) {
    return new WithheldNames(
        missions, readable.stream().flatMap(WithheldNames::namesIn).toList(), false);
  }

  private static Stream<String> namesIn(Mission mission) {
    Stream<PlaceSpec> places = mission.rules().stream().flatMap(rule -> rule.places().stream());
    return Stream.concat(places, mission.areas().stream())
        .flatMap(
            place ->
                Stream.concat(
                    Stream.of(place.name()), place.terms().permits().stream().map(Permit::name)));
  }

  private List<Name> findNames() {
    List<Mission> all = missions.get();
    Stream<String> agents =
        agentsToo
            ? all.stream().flatMap(mission -> mission.agents().stream()).map(AgentSpec::name)
            : Stream.empty();
    Set<String> kept = shown.stream().map(WithheldNames::folded).collect(Collectors.toSet());
    return Stream.concat(all.stream().flatMap(WithheldNames::namesIn), agents)
        .map(Unicode::composed)
        .distinct()
        .filter(name -> !TOO_SHORT_TO_TELL.matcher(name).matches())
        .sorted(Comparator.comparingInt(String::length).reversed().thenComparing(name -> name))
        .map(name -> new Name(name, folded(name)))
        .filter(name -> !kept.contains(name.folded))
        .toList();
  }

  public String takenOutOf(String reason) {
    return done.computeIfAbsent(reason, this::without);
  }

  private String without(String reason) {
    if (names == null) {
      names = findNames();
    }
    String text = Unicode.composed(reason);
    String folded = folded(reason);
    for (Name name : names) {
      if (folded.contains(name.folded)) {
        text =
            Pattern.compile(
                    NOT_WITHIN_A_WORD + Pattern.quote(name.text) + NOT_WITHIN_A_WORD,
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
