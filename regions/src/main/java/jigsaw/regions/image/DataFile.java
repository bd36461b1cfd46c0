package jigsaw.regions.image;

import java.util.Comparator;
import java.util.regex.Pattern;
import jigsaw.core.bytes.MalformedException;

/** Names a file of a node's data. Files sort in the order in which a backlog is shipped. */
record DataFile(String folder, String name) implements Comparable<DataFile> {
  private static final Pattern PLAIN = Pattern.compile("\\w[\\w.-]{0,199}");

  /** Files that still change go last, or they would be sent again and again. */
  private static final Comparator<DataFile> ORDER =
      Comparator.comparing((DataFile file) -> !file.isSealed())
          .thenComparing(DataFile::name, Comparator.reverseOrder())
          .thenComparing(DataFile::folder);

  /** For names that another machine has sent. */
  static DataFile checked(String folder, String name) {
    if (!PLAIN.matcher(folder).matches() || !PLAIN.matcher(name).matches()) {
      throw new MalformedException("a node's data has no file " + folder + "/" + name);
    }
    return new DataFile(folder, name);
  }

  /** No start reads a draft, nor what somebody else has put into the folder under an odd name. */
  boolean isNeeded() {
    return !name.endsWith(".draft") && PLAIN.matcher(name).matches();
  }

  /** It is only ever replaced, and ends in a checksum or directory of its content. */
  boolean isSealed() {
    return name.startsWith("segment-") || name.startsWith("index-");
  }

  /** Its name holds the salt of its frames, so what it held under another name is void. */
  boolean isJournal() {
    return name.startsWith("journal-");
  }

  /** It is large and often replaced, and an older one only makes a start longer. */
  boolean mayLag() {
    return name.equals("checkpoint") && folder.startsWith("folds-");
  }

  @Override
  public int compareTo(DataFile other) {
    return ORDER.compare(this, other);
  }
}
