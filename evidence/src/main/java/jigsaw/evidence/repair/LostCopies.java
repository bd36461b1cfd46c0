package jigsaw.evidence.repair;

import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.RecordFrames;
import jigsaw.evidence.query.TierStatus;
import jigsaw.host.Disk;
import jigsaw.host.Loop;

/**
 * By squad, when two of its replicas were last found to have lost their data at once. An event is
 * acknowledged with two copies, so any from before that time may be gone. The replicas tell each
 * other these times, and each keeps the latest. The stripe's loop owns it.
 */
public final class LostCopies {
  private static final String FILE = "lost-copies";

  private final Disk disk;
  private final Loop loop;
  private final Loop writer;
  private final Map<Integer, Long> known;
  private Map<Integer, Long> stored;
  private boolean writing;

  /** Reads the disk, so call it off the loop. A damaged file is made good by the other replicas. */
  public LostCopies(Disk disk, Loop loop, Loop writer) {
    this.disk = disk;
    this.loop = loop;
    this.writer = writer;
    known = new TreeMap<>();
    for (ByteReader squad : RecordFrames.readAll(disk.readAll(FILE))) {
      known.put(squad.index(), squad.varint());
    }
    stored = Map.copyOf(known);
  }

  /** The time of the squad's last such loss, or 0 if none is known. */
  public long lostMs(int squad) {
    return known.getOrDefault(squad, 0L);
  }

  void raise(int squad, long lostMs) {
    if (lostMs > lostMs(squad)) {
      known.put(squad, lostMs);
    }
  }

  /** Whether a restart would still know of the squad's loss. If not, this starts to store it. */
  boolean isStored(int squad) {
    boolean isStored = stored.getOrDefault(squad, 0L) == lostMs(squad);
    if (!isStored && !writing) {
      write(new TreeMap<>(known));
    }
    return isStored;
  }

  private void write(Map<Integer, Long> times) {
    ByteWriter file = new ByteWriter();
    times.forEach((squad, ms) -> RecordFrames.append(file, out -> out.varint(squad).varint(ms)));
    writing = true;
    writer.execute(
        () -> {
          boolean fits = disk.freeBytes() > TierStatus.RESERVE_BYTES / 4;
          if (fits) {
            disk.replace(FILE, file.toBytes());
          }
          loop.execute(
              () -> {
                stored = fits ? times : stored;
                writing = false;
              });
        });
  }
}
