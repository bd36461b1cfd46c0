package jigsaw.swarm.play;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.HdrHistogram.Histogram;

/**
 * How long the agents' side held events up in one way, and when it was worst. It tells a wait that
 * the generator caused from one that the cluster did. Any thread may use it.
 */
public final class Delays {
  private static final long NOTABLE_MICROS = 2000;
  private static final int MOST_SPELLS = 20_000;

  /** Notable delays that overlap. */
  private record Spell(long fromMs, long toMs, long worstMicros) {}

  private final Histogram micros = new Histogram(2);
  private final List<Spell> spells = new ArrayList<>();

  /** So many things that were due then were done this much later. */
  synchronized void record(long dueMs, long delayMicros, int count) {
    micros.recordValueWithCount(delayMicros, count);
    if (delayMicros < NOTABLE_MICROS) {
      return;
    }
    Spell spell = new Spell(dueMs, dueMs + Math.ceilDiv(delayMicros, 1000), delayMicros);
    if (!spells.isEmpty() && (dueMs <= spells.getLast().toMs || spells.size() == MOST_SPELLS)) {
      Spell last = spells.removeLast();
      spell =
          new Spell(
              last.fromMs,
              Math.max(last.toMs, spell.toMs),
              Math.max(last.worstMicros, delayMicros));
    }
    spells.add(spell);
  }

  public synchronized long count() {
    return micros.getTotalCount();
  }

  /** NaN if there is none. */
  public synchronized double percentileMs(double percent) {
    return count() == 0 ? Double.NaN : (double) micros.getValueAtPercentile(percent) / 1000;
  }

  /** The worst of any agent's in that time, or 0 if none was notable. */
  public synchronized double worstMs(long fromMs, long toMs) {
    return spells.stream()
        .filter(spell -> spell.fromMs <= toMs && spell.toMs >= fromMs)
        .mapToDouble(spell -> (double) spell.worstMicros / 1000)
        .max()
        .orElse(0);
  }

  synchronized void write(ByteWriter out) {
    ByteBuffer bytes = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(bytes);
    out.blob(Arrays.copyOf(bytes.array(), length));
    out.list(
        spells,
        (spell, to) -> to.varint(spell.fromMs).varint(spell.toMs).varint(spell.worstMicros));
  }

  /** Adds what another wrote. */
  synchronized void add(ByteReader in) {
    try {
      micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(in.blob()), 0));
    } catch (DataFormatException e) {
      throw new IllegalStateException("a worker's tally is damaged", e);
    }
    spells.addAll(in.list(from -> new Spell(from.varint(), from.varint(), from.varint())));
  }
}
