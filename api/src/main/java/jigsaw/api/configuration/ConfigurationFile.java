package jigsaw.api.configuration;

import java.nio.ByteBuffer;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.RecordFrames;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;

/** A node's own copy of the latest configuration that it has seen: deltas, each after the last. */
public final class ConfigurationFile {
  private static final String NAME = "configuration";

  /** Each costs a copy of some lists at a start, so this many are merged into one. */
  private static final int MOST_DELTAS = 2000;

  private final Disk disk;
  private final Configuration first;
  private volatile Configuration stored;

  /** The file may end in a torn delta, so the first write after a start replaces it. */
  private int deltas = MOST_DELTAS;

  /** Reads as far as the file is sound. */
  public ConfigurationFile(Disk disk, Configuration first) {
    this.disk = disk;
    this.first = first;
    Configuration read = first;
    for (ByteReader delta : RecordFrames.readAll(disk.readAll(NAME))) {
      read = ConfigurationDelta.read(List.of(read), delta).orElse(read);
    }
    stored = read;
  }

  public Configuration stored() {
    return stored;
  }

  /** It is durable on return. */
  public void store(Configuration next) {
    if (next.revision() == stored.revision()) {
      return;
    }
    if (deltas == MOST_DELTAS) {
      disk.replace(NAME, record(first, next));
      deltas = 0;
    } else {
      try (DiskFile file = disk.open(NAME)) {
        file.write(file.size(), ByteBuffer.wrap(record(stored, next)));
        file.sync();
      }
    }
    deltas++;
    stored = next;
  }

  private static byte[] record(Configuration base, Configuration next) {
    byte[] delta = ConfigurationDelta.between(base, next);
    return RecordFrames.append(new ByteWriter(), out -> out.raw(delta)).toBytes();
  }
}
