package jigsaw.server;

import java.nio.charset.StandardCharsets;
import jigsaw.host.Disk;

/** Whose data a folder holds. Another's data would look like this node's own, and be believed. */
record DataIdentity(long clusterId, String nodeName) {
  private static final String FILE = "identity";
  private static final String HEADER = "Swarm Jigsaw Monitor data, format 1: ";

  /**
   * Marks unmarked data as this node's.
   *
   * @throws ForeignDataException if it is another's, or of another format
   */
  void claim(Disk disk) {
    String own = HEADER + "node " + nodeName + " of cluster " + Long.toHexString(clusterId);
    byte[] stored = disk.readAll(FILE);
    if (stored == null) {
      disk.replace(FILE, (own + "\n").getBytes(StandardCharsets.UTF_8));
      return;
    }
    String found = new String(stored, StandardCharsets.UTF_8).strip();
    if (!found.equals(own)) {
      throw new ForeignDataException(
          "is marked '%s', not '%s'. Put this node's own data there, or empty the folder"
              .formatted(found, own));
    }
  }
}
