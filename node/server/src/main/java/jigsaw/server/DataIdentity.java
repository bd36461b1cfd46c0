package jigsaw.server;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.RecordFrames;
import jigsaw.host.Disk;

/** Whose data a folder holds. Another's data would look like this node's own, and be believed. */
record DataIdentity(long clusterId, String nodeName) {
  static final String FOLDER = "node";

  private static final String FILE = "identity";
  private static final String HEADER = "Swarm Jigsaw Monitor data, format 1: ";

  static boolean isClaimed(Disk disk) {
    return disk.list().contains(FILE);
  }

  /**
   * Marks unmarked data as this node's. A damaged mark counts as none, so that one bad bit does not
   * cost the node.
   *
   * @throws ForeignDataException if it is another's, or of another format
   */
  void claim(Disk disk, boolean isWitness) {
    String own = text();
    List<ByteReader> stored = RecordFrames.readAll(disk.readAll(FILE));
    if (stored.isEmpty()) {
      mark(disk);
      return;
    }
    String found = stored.getFirst().text();
    if (!found.equals(own)) {
      throw new ForeignDataException(
          "is marked '%s', not '%s'. Put this node's own data there, or empty the folder"
              .formatted(found, own),
          isWitness);
    }
  }

  boolean owns(Disk disk) {
    return RecordFrames.readAll(disk.readAll(FILE)).stream()
        .anyMatch(mark -> mark.text().equals(text()));
  }

  /** Whosever it was. */
  void mark(Disk disk) {
    disk.replace(FILE, RecordFrames.append(new ByteWriter(), out -> out.text(text())).toBytes());
  }

  private String text() {
    return HEADER + "node " + nodeName + " of cluster " + Long.toHexString(clusterId);
  }
}
