package jigsaw.evidence.store;

/**
 * How a store paces its background work. No setting weakens a promise.
 *
 * @param generationBytes how much is journaled, and kept in memory, before it becomes a segment
 * @param scrubIntervalMicros the pause between checking one segment and the next
 * @param smallGapEntries a larger gap in a log is repaired in bulk, and may come as stored blocks
 */
public record StoreSettings(int generationBytes, long scrubIntervalMicros, int smallGapEntries) {
  public static final StoreSettings DEFAULT = new StoreSettings(16 << 20, 10_000_000);

  public StoreSettings(int generationBytes, long scrubIntervalMicros) {
    this(generationBytes, scrubIntervalMicros, 256);
  }
}
