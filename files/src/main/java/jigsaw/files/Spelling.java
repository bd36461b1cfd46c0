package jigsaw.files;

import java.text.Normalizer;
import java.util.Collection;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Suggests what a mistyped name was meant to be. */
public final class Spelling {
  private static final int MAX_LISTED = 12;

  private Spelling() {}

  /** A complaint about a name, with the likeliest known one or else a list of them. */
  public static String unknown(String what, String name, Collection<String> known) {
    return "unknown " + what + " '" + name + "'" + hint(name, known);
  }

  static @Nullable String suggestion(String name, Collection<String> known) {
    return nearest(name, known, name.length() / 3);
  }

  static String hint(String name, Collection<String> known) {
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
  static @Nullable String misspelt(String name, Collection<String> known) {
    String nearest =
        known.stream()
            .filter(each -> bare(each).equals(bare(name)))
            .findFirst()
            .orElseGet(() -> nearest(name, known, Math.min(2, name.length() / 5)));
    if (nearest == null || known.contains(Names.spelling(known, name))) {
      return null;
    }
    String series = "(\\d+|[-_.][A-Za-z])$";
    boolean siblings = name.replaceAll(series, "").equals(nearest.replaceAll(series, ""));
    return siblings ? null : nearest;
  }

  /** The plain name without the punctuation or the markup that was left around it. */
  static String bare(String name) {
    return plain(name)
        .replaceAll("</?\\w+>|&nbsp", "")
        .replaceAll("^[*.'\"\\[(]+|[*.'\"\\])]+$", "");
  }

  /** The name without letter case, separators, invisible characters and variant forms. */
  static String plain(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFKC)
        .toLowerCase(Locale.ROOT)
        .replaceAll("[\\s\\p{Cf}_-]", "");
  }

  static @Nullable String nearest(String name, Collection<String> known, int maxEdits) {
    String typed = plain(name);
    String best = null;
    int bestEdits = maxEdits + 1;
    for (String candidate : known) {
      int edits = edits(typed, plain(candidate));
      if (edits < bestEdits) {
        best = candidate;
        bestEdits = edits;
      }
    }
    return best;
  }

  /** Insertions, deletions, changes and swaps of neighbours that turn one into the other. */
  private static int edits(String a, String b) {
    int[][] cost = new int[a.length() + 1][b.length() + 1];
    for (int i = 0; i <= a.length(); i++) {
      for (int j = 0; j <= b.length(); j++) {
        if (i == 0 || j == 0) {
          cost[i][j] = i + j;
          continue;
        }
        int change = cost[i - 1][j - 1] + (a.charAt(i - 1) == b.charAt(j - 1) ? 0 : 1);
        cost[i][j] = Math.min(change, Math.min(cost[i - 1][j], cost[i][j - 1]) + 1);
        if (i > 1
            && j > 1
            && a.charAt(i - 1) == b.charAt(j - 2)
            && a.charAt(i - 2) == b.charAt(j - 1)) {
          cost[i][j] = Math.min(cost[i][j], cost[i - 2][j - 2] + 1);
        }
      }
    }
    return cost[a.length()][b.length()];
  }
}
