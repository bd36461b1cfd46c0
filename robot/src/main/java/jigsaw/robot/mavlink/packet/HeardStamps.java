package jigsaw.robot.mavlink.packet;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Disk;

/** Each sender's latest signed timestamp. One thread adds to them, and any may store them. */
public final class HeardStamps {
  public static final String FILE = "mavlink-stamps";

  private final Map<Integer, Long> bySender = new ConcurrentHashMap<>();
  private final Map<Integer, Long> ofEarlierRuns = new HashMap<>();
  private Map<Integer, Long> stored = Map.of();

  /** Takes the stamp if it is later than all of that sender's. */
  boolean rise(int sender, long stamp) {
    boolean rises = stamp > bySender.getOrDefault(sender, -1L);
    if (rises) {
      bySender.put(sender, stamp);
    }
    return rises;
  }

  boolean isBehindEarlierRun(int sender, long stamp) {
    return stamp <= ofEarlierRuns.getOrDefault(sender, -1L);
  }

  /** Call it before any packet is heard. */
  public synchronized void recall(Disk disk) {
    byte[] file = disk.readAll(FILE);
    for (ByteReader in = new ByteReader(file == null ? new byte[0] : file); in.remaining() > 0; ) {
      ofEarlierRuns.put(in.index(), in.varint());
    }
    bySender.putAll(ofEarlierRuns);
    stored = Map.copyOf(bySender);
  }

  public synchronized void store(Disk disk) {
    Map<Integer, Long> now = Map.copyOf(bySender);
    if (!now.equals(stored)) {
      ByteWriter out = new ByteWriter();
      now.forEach((sender, stamp) -> out.varint(sender).varint(stamp));
      try {
        disk.replace(FILE, out.toBytes());
        stored = now;
      } catch (UncheckedIOException _) {
        // The spool shares this disk, and reports it.
      }
    }
  }
}
