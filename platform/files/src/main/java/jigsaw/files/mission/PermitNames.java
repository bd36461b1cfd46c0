package jigsaw.files.mission;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import jigsaw.core.spec.PermitHolders;

/** A list of agents and squads in one cell or argument: {@code d-1 'Team A' squad:2}. */
public final class PermitNames {
  private static final Pattern NAME =
      Pattern.compile("'(.{1,210}?)'(?=[\\s\\p{Zs}]|$)|[^\\s\\p{Zs}]+");

  private PermitNames() {}

  /** One name with spaces needs no quotes. Throws IllegalArgumentException. */
  public static List<String> read(String text, PermitHolders roster) {
    List<String> names = split(text);
    if (names.size() < 2 || !roster.isKnown(text.strip())) {
      return names;
    }
    if (names.stream().allMatch(roster::isKnown)) {
      throw new IllegalArgumentException(
          "is '%s' one name or several? Put each name in single quotes".formatted(text));
    }
    return List.of(text.strip());
  }

  static List<String> split(String text) {
    return NAME.matcher(text)
        .results()
        .map(name -> name.group(1) == null ? name.group() : name.group(1))
        .toList();
  }

  static String write(List<String> names, PermitHolders roster) {
    boolean readsAsOne = names.size() > 1 && roster.isKnown(String.join(" ", names));
    return names.stream()
        .map(name -> readsAsOne || name.matches("'.*|.*[\\s\\p{Zs}].*") ? "'" + name + "'" : name)
        .collect(Collectors.joining(" "));
  }
}
