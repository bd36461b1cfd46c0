package jigsaw.core.text;

import java.text.Normalizer;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Compares names as they look: an accent may be composed or not, a space may be of any width, and
 * characters that show nothing are passed over. Names are never rewritten, because signatures and
 * digests cover them as they were written.
 */
public final class Unicode {
  private static final Pattern SPACE = Pattern.compile("\\p{Zs}");

  /** Soft hyphens, breaks and marks of direction. The joiners are left, as they change letters. */
  private static final Pattern UNSEEN =
      Pattern.compile(
          "[\\x{AD}\\x{200B}\\x{200E}\\x{200F}\\x{202A}-\\x{202E}\\x{2060}\\x{2066}-\\x{2069}\\x{FEFF}]");

  private Unicode() {}

  /** The form that all spellings of this name share. */
  public static String composed(String name) {
    if (isAscii(name)) {
      return name;
    }
    String seen = UNSEEN.matcher(SPACE.matcher(name).replaceAll(" ")).replaceAll("");
    return Normalizer.normalize(seen, Normalizer.Form.NFC);
  }

  public static Set<String> composed(Collection<String> names) {
    return names.stream().map(Unicode::composed).collect(Collectors.toCollection(TreeSet::new));
  }

  public static boolean same(String one, String other) {
    return one.equals(other)
        || (!(isAscii(one) && isAscii(other)) && composed(one).equals(composed(other)));
  }

  /** The position of the name as written, else of another form of it, else -1. */
  public static int indexOf(List<String> names, String name) {
    int index = names.indexOf(name);
    for (int i = 0; index < 0 && i < names.size(); i++) {
      index = same(names.get(i), name) ? i : -1;
    }
    return index;
  }

  public static boolean contains(List<String> names, String name) {
    return indexOf(names, name) >= 0;
  }

  private static boolean isAscii(String name) {
    for (int i = 0; i < name.length(); i++) {
      if (name.charAt(i) > 0x7F) {
        return false;
      }
    }
    return true;
  }
}
