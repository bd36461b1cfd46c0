package jigsaw.agent;

import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.host.Disk;

/** Reads the empty files with which 0.7.0 noted an action that a kill had found overdue. */
final class OldOverrunNotes {
  private static final Pattern NAME = Pattern.compile("overrun-(\\d{1,18})-.*");

  private OldOverrunNotes() {}

  /** Hands over when each action began, and deletes its note if the doubt is then stored. */
  static void settle(Disk folder, LongPredicate storesDoubt) {
    for (String name : folder.list()) {
      Matcher note = NAME.matcher(name);
      if (note.matches() && storesDoubt.test(Long.parseLong(note.group(1)))) {
        folder.delete(name);
      }
    }
  }
}
