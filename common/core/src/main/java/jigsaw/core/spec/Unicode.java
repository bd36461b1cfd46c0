package jigsaw.core.spec;

import java.text.Normalizer;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Compares names by Unicode's canonical equivalence, so that an accent may be composed or not.
 * Names are never rewritten, because signatures and digests cover them as they were written.
 */
public final class Unicode {
  private Unicode() {}

  /** The form, NFC, that all spellings of this name share. */
  public static String composed(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFC);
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
