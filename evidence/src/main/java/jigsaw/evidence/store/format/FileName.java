package jigsaw.evidence.store.format;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.host.Disk;

/**
 * The name of one of the store's files, such as {@code index-000000000009-000000000016}.
 *
 * @param detail a journal's salt, an index's last generation, and 0 for a segment
 */
public record FileName(String kind, long generation, long detail) {
  public static final String JOURNAL = "journal";
  public static final String SEGMENT = "segment";
  public static final String INDEX = "index";
  static final String RANGES = "ranges";
  public static final String DRAFT_SUFFIX = ".draft";

  /** Keeps a salt within the eighteen digits that always fit a long. */
  static final long DETAIL_BOUND = 1_000_000_000_000_000_000L;

  private static final Pattern FORM = Pattern.compile("([a-z]+)-(\\d{1,18})(?:-(\\d{1,18}))?");

  public static FileName segment(long generation) {
    return new FileName(SEGMENT, generation, 0);
  }

  /** The files of one kind by generation; of those that start together, the widest first. */
  public static List<FileName> list(Disk disk, String kind) {
    List<FileName> names = new ArrayList<>();
    for (String text : disk.list()) {
      Matcher form = FORM.matcher(text);
      if (form.matches() && form.group(1).equals(kind)) {
        long detail = form.group(3) == null ? 0 : Long.parseLong(form.group(3));
        names.add(new FileName(kind, Long.parseLong(form.group(2)), detail));
      }
    }
    names.sort(Comparator.comparingLong(FileName::generation).thenComparingLong(n -> -n.detail));
    return names;
  }

  @Override
  public String toString() {
    String name = String.format(Locale.ROOT, "%s-%012d", kind, generation);
    return detail == 0 ? name : String.format(Locale.ROOT, "%s-%012d", name, detail);
  }
}
