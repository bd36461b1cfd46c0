package jigsaw.files.trace;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.files.text.Spelling;
import org.jspecify.annotations.Nullable;

/**
 * The user's answers about one table: {@code --column ROLE=HEADING:SUFFIX} and {@code --ignore}.
 */
final class ColumnChoices {
  /** What {@code --ignore} calls the lines above the header. */
  static final String TITLE = "title";

  static final String TIME_UNIT = "[mun]?s";
  static final String ZONE =
      "Z|UTC|GMT|(UTC|GMT)?[-+]\\d\\d?(:?\\d\\d)?|[A-Z][A-Za-z]+(/[\\w+-]+)+";
  static final String BUDDHIST = "buddhist";
  static final String FIX_SCALE = "type|quality";
  static final String LENGTH_UNIT = "ft|[kcm]?m";

  /** For each role, what may follow its heading after a colon, as in {@code altitude:ft}. */
  private static final Map<String, String> SUFFIXES =
      Map.of(
          "time",
          TIME_UNIT + "|" + ZONE + "|" + BUDDHIST,
          "lat",
          "deg|rad|N|S",
          "lon",
          "deg|rad|E|W",
          "agl",
          LENGTH_UNIT,
          "amsl",
          LENGTH_UNIT,
          "fix",
          FIX_SCALE + "|" + LENGTH_UNIT);

  private final Map<String, String> headings = new HashMap<>();
  private final Map<String, List<String>> suffixes = new HashMap<>();
  private final List<String> ignored;

  /** A heading of the table is taken whole, though it may end like a suffix. */
  ColumnChoices(Map<String, String> chosen, List<String> ignored, List<String> header) {
    this.ignored = ignored.stream().map(Spelling::plain).toList();
    chosen.forEach(
        (role, choice) -> {
          List<String> found = new ArrayList<>();
          String heading = choice;
          if (SUFFIXES.containsKey(role)) {
            Matcher parts = Pattern.compile("(.+):(" + SUFFIXES.get(role) + ")").matcher(heading);
            while (!header.contains(heading) && parts.reset(heading).matches()) {
              heading = parts.group(1);
              found.add(parts.group(2));
            }
          }
          headings.put(role, heading);
          suffixes.put(role, found);
        });
  }

  @Nullable String heading(String role) {
    return headings.get(role);
  }

  /** The role's suffix that has that form. */
  Optional<String> suffix(String role, String form) {
    return suffixes.getOrDefault(role, List.of()).stream()
        .filter(suffix -> suffix.matches(form))
        .findFirst();
  }

  boolean ignores(String heading) {
    return ignored.contains(Spelling.plain(heading));
  }

  boolean ignoresTitle() {
    return ignores(TITLE);
  }
}
