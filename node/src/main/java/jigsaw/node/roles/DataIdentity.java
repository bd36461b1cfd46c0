package jigsaw.node.roles;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.RecordFrames;
import jigsaw.core.bytes.Release;
import jigsaw.host.Disk;

/**
 * Whose data a folder holds, and which {@linkplain Release format} a program needs for it.
 * Another's data would look like this node's own, and be believed. Data of a later format would
 * look damaged, and be dropped.
 */
record DataIdentity(long clusterId, String nodeName) {
  static final String FOLDER = "node";
  private static final String FILE = "identity";

  private static final Pattern MARK =
      Pattern.compile("Swarm Jigsaw Monitor data, format (\\d{1,9})[^:]*: (.*)");

  static boolean isClaimed(Disk disk) {
    return disk.list().contains(FILE);
  }

  /**
   * Marks unmarked data as this node's. A damaged mark counts as none, so that one bad bit does not
   * cost the node.
   *
   * @throws ForeignDataException if it is another's, or of a format that this program lacks
   */
  void claim(Disk disk, boolean isWitness) {
    Optional<String> found = markOf(disk);
    if (found.isPresent() && !owns(disk)) {
      throw new ForeignDataException(
          "is marked '%s', not '%s'. Put this node's own data there, or empty the folder"
              .formatted(found.get(), owner()),
          isWitness);
    }
    Release release = Release.current();
    if (formatOf(disk) > release.newestFormat()) {
      throw new ForeignDataException(
          "has been finalized at format %d, and release %s has only %d. Keep the data, and run the later release again"
              .formatted(formatOf(disk), release.name(), release.newestFormat()),
          isWitness);
    }
    require(Release.BASE_FORMAT, disk);
  }

  boolean owns(Disk disk) {
    return parsed(disk).filter(mark -> mark.group(2).equals(owner())).isPresent();
  }

  /** The name of the node whose data that is, in whatever cluster. */
  static Optional<String> nodeOf(Disk disk) {
    return parsed(disk).map(mark -> mark.group(2).replaceFirst("^node (\\S+) .*", "$1"));
  }

  /** Whosever it was. */
  void mark(Disk disk) {
    write(Math.max(Release.BASE_FORMAT, formatOf(disk)), disk);
  }

  /** From its return on, a program that lacks that format refuses the data. */
  void require(int format, Disk disk) {
    if (formatOf(disk) < format) {
      write(format, disk);
    }
  }

  private void write(int format, Disk disk) {
    // Releases up to 0.5.0 quote a mark that is not their own, so it tells their users what to do.
    String text =
        "Swarm Jigsaw Monitor data, format "
            + format
            + ", for releases after 0.5.0 only: "
            + owner();
    disk.replace(FILE, RecordFrames.append(new ByteWriter(), out -> out.text(text)).toBytes());
  }

  private static int formatOf(Disk disk) {
    return parsed(disk).map(mark -> Integer.parseInt(mark.group(1))).orElse(0);
  }

  private static Optional<Matcher> parsed(Disk disk) {
    return markOf(disk).map(MARK::matcher).filter(Matcher::matches);
  }

  private static Optional<String> markOf(Disk disk) {
    return RecordFrames.readAll(disk.readAll(FILE)).stream().findFirst().map(ByteReader::text);
  }

  private String owner() {
    return "node " + nodeName + " of cluster " + Long.toHexString(clusterId);
  }
}
