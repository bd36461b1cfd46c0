package jigsaw.swarm.play;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.HdrHistogram.Histogram;

/** What players count. Tallies add up to a {@link PlayReport}. */
final class Tally {
  final Histogram lateMicros = new Histogram(2);
  long catchUpLines;
  long events;
  long acknowledged;
  long heldByJammed;
  long cpuMs;
  long sentBytes;
  long receivedBytes;
  long handshakes;

  byte[] encode() {
    ByteBuffer histogram = ByteBuffer.allocate(lateMicros.getNeededByteBufferCapacity());
    int length = lateMicros.encodeIntoCompressedByteBuffer(histogram);
    return new ByteWriter()
        .varint(catchUpLines)
        .varint(events)
        .varint(acknowledged)
        .varint(heldByJammed)
        .varint(cpuMs)
        .varint(sentBytes)
        .varint(receivedBytes)
        .varint(handshakes)
        .blob(Arrays.copyOf(histogram.array(), length))
        .toBytes();
  }

  void add(byte[] encoded) {
    ByteReader in = new ByteReader(encoded);
    catchUpLines += in.varint();
    events += in.varint();
    acknowledged += in.varint();
    heldByJammed += in.varint();
    cpuMs += in.varint();
    sentBytes += in.varint();
    receivedBytes += in.varint();
    handshakes += in.varint();
    try {
      lateMicros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(in.blob()), 0));
    } catch (DataFormatException e) {
      throw new IllegalStateException("a worker's tally is damaged", e);
    }
  }

  PlayReport report(List<String> problems) {
    return new PlayReport(
        events,
        acknowledged,
        heldByJammed,
        lateMicros.getTotalCount(),
        lateMicros.getValueAtPercentile(50) / 1e3,
        lateMicros.getValueAtPercentile(99) / 1e3,
        lateMicros.getMaxValue() / 1e3,
        cpuMs / 1e3,
        sentBytes,
        receivedBytes,
        handshakes,
        List.copyOf(problems));
  }
}
