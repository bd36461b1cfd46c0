package jigsaw.agent;

import jigsaw.core.log.Event;

/**
 * An agent's own limits on memory and on trust in its sensors.
 *
 * @param spoolBytes the most that it holds of events, at about ten bytes each, and markers. Memory
 *     holds this much, and the disk up to five times as much
 * @param silenceMs how long its feed may be silent before that time is recorded as blind
 */
public record AgentSettings(long spoolBytes, long silenceMs) {
  /** Three days of jamming at twenty events a second. */
  public static final AgentSettings DEFAULT = new AgentSettings(64 << 20, 3000);

  /** The spool must hold more than the events of one window, which stay until it ends. */
  public static final long MIN_SPOOL_BYTES = 16 << 10;

  /** A snapshot of the spool is one array. */
  public static final long MAX_SPOOL_BYTES = 512 << 20;

  /** Storing and recovering a spool takes several copies of it, beside the rest of the program. */
  private static final int HEAP_PARTS = 12;

  public AgentSettings {
    if (spoolBytes < MIN_SPOOL_BYTES || spoolBytes > MAX_SPOOL_BYTES) {
      throw new IllegalArgumentException("spoolBytes is " + spoolBytes + ", not 16 KiB to 512 MiB");
    }
    if (silenceMs < 1 || silenceMs > Event.MAX_TIME_MS) {
      throw new IllegalArgumentException("silenceMs is " + silenceMs + ", not a positive time");
    }
  }

  /** The same, with a spool that fills before a heap of that size does. */
  AgentSettings fitting(long heapBytes) {
    return new AgentSettings(
        Math.clamp(heapBytes / HEAP_PARTS, MIN_SPOOL_BYTES, spoolBytes), silenceMs);
  }
}
