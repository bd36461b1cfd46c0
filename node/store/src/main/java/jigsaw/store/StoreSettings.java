package jigsaw.store;

/**
 * How a store paces its background work. No setting weakens a promise.
 *
 * @param generationBytes how much is journaled, and kept in memory, before it becomes a segment
 * @param scrubIntervalMicros the pause between checking one segment and the next
 */
public record StoreSettings(int generationBytes, long scrubIntervalMicros) {
  public static final StoreSettings DEFAULT = new StoreSettings(16 << 20, 10_000_000);
}
