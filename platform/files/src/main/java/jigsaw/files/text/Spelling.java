package jigsaw.files.text;

import java.util.Collection;
import java.util.Locale;
import java.util.regex.Pattern;
import jigsaw.core.text.Typos;
import jigsaw.core.text.Unicode;
import org.jspecify.annotations.Nullable;

/** Suggests what a mistyped name was meant to be. */
public final class Spelling {
  private static final int MAX_LISTED = 12;
  private static final Pattern WORD_BREAK = Pattern.compile("(?<=[a-z])(?=[A-Z])|[^A-Za-z]+");

  private Spelling() {}

  /** A complaint about a name, with the likeliest known one or else a list of them. */
  public static String unknown(String what, String name, Collection<String> known) {
    return "unknown " + what + " '" + name + "'" + hint(name, known);
  }

  public static @Nullable String suggestion(String name, Collection<String> known) {
    return nearest(name, known, name.length() / 3);
  }

  public static String hint(String name, Collection<String> known) {
    String nearest = suggestion(name, known);
    if (nearest != null) {
      return "; did you mean '" + nearest + "'?";
    }
    return known.isEmpty() || known.size() > MAX_LISTED
        ? ""
        : "; expected one of: " + String.join(", ", known);
  }

  /**
   * The known name of which this is almost surely a misspelling, or null. Stricter than a hint,
   * because callers refuse input on it: band_1 and band_2, or ir and uv, are different names.
   */
  public static @Nullable String misspelt(String name, Collection<String> known) {
    String nearest =
        known.stream()
            .filter(each -> bare(each).equals(bare(name)))
            .findFirst()
            .orElseGet(() -> nearest(name, known, Math.min(2, name.length() / 5)));
    if (nearest == null || known.contains(Spelling.spelling(known, name))) {
      return null;
    }
    String series = "(\\d+|[-_.][A-Za-z])$";
    boolean siblings = name.replaceAll(series, "").equals(nearest.replaceAll(series, ""));
    return siblings ? null : nearest;
  }

  /** The plain name without the punctuation or the markup that was left around it. */
  public static String bare(String name) {
    return plain(name)
        .replaceAll("</?\\w+>|&nbsp", "")
        .replaceAll("^[*.'\"\\[(]+|[*.'\"\\])]+$", "");
  }

  /** The name without letter case, separators, invisible characters and variant forms. */
  public static String plain(String name) {
    return Typos.plain(name);
  }

  /** The words of a heading such as {@code gpsAlt_ft}, in small letters and with spaces between. */
  public static String words(String heading) {
    return WORD_BREAK.matcher(heading).replaceAll(" ").toLowerCase(Locale.ROOT).strip();
  }

  public static @Nullable String nearest(String name, Collection<String> known, int maxEdits) {
    String typed = plain(name);
    String best = null;
    int bestEdits = maxEdits + 1;
    for (String candidate : known) {
      int edits = Typos.edits(typed, plain(candidate));
      if (edits < bestEdits) {
        best = candidate;
        bestEdits = edits;
      }
    }
    return best;
  }

  /** The known name of which this is a form, or else this. */
  public static String spelling(Collection<String> known, String name) {
    return known.contains(name)
        ? name
        : known.stream().filter(each -> Unicode.same(each, name)).findFirst().orElse(name);
  }
}
