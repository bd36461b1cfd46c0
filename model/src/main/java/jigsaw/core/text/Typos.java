package jigsaw.core.text;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;

/** How near a name is to the one that may have been meant. */
public final class Typos {
  private static final Pattern SEPARATORS = Pattern.compile("[\\s\\p{Cf}_-]");

  private Typos() {}

  /** The name without letter case, separators, invisible characters and variant forms. */
  public static String plain(String name) {
    return SEPARATORS
        .matcher(Normalizer.normalize(name, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT))
        .replaceAll("");
  }

  /** Insertions, deletions, changes and swaps of neighbours that turn one into the other. */
  public static int edits(String a, String b) {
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
