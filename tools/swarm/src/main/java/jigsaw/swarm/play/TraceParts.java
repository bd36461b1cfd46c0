package jigsaw.swarm.play;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import org.jspecify.annotations.Nullable;

/** A trace dealt into one compact file for each share, so that its JSON is parsed only once. */
final class TraceParts {
  private static final int VERSION = 1;
  private static final int BLOCK_BYTES = 64 << 10;

  private TraceParts() {}

  /** Reads the whole trace, and returns the last event's time, or -1 if it has no event. */
  static long split(TraceSource trace, FleetLayout layout, Path folder) throws IOException {
    List<PartWriter> parts =
        IntStream.range(0, layout.shares()).mapToObj(i -> new PartWriter(file(folder, i))).toList();
    long lastEventMs = -1;
    for (TraceLine line; (line = trace.next()) != null; ) {
      switch (line) {
        case TraceLine.Recorded recorded -> {
          lastEventMs = recorded.timeMs();
          parts.get(layout.shareOf(recorded.agent())).write(recorded);
        }
        case TraceLine.LinkChange change -> {
          for (Map.Entry<Integer, List<Integer>> share :
              change.agents().stream().collect(Collectors.groupingBy(layout::shareOf)).entrySet()) {
            parts.get(share.getKey()).write(change.withAgents(share.getValue()));
          }
        }
      }
    }
    for (PartWriter part : parts) {
      part.flush();
    }
    return lastEventMs;
  }

  /** A share's lines. Their events are not numbered. */
  static TraceSource open(Path folder, int share) throws IOException {
    return new PartReader(Files.newInputStream(file(folder, share)));
  }

  private static Path file(Path folder, int share) {
    return folder.resolve("part-" + share);
  }

  private static final class PartWriter {
    private final Path file;
    private final ByteWriter block = new ByteWriter();
    private Event previous = EventCodec.ORIGIN;

    PartWriter(Path file) {
      this.file = file;
    }

    void write(TraceLine line) throws IOException {
      switch (line) {
        case TraceLine.Recorded(int agent, Event event) -> {
          EventCodec.write(event, previous, block.varint(agent + 1L));
          previous = event;
        }
        case TraceLine.LinkChange change ->
            block
                .varint(0)
                .varint(change.timeMs())
                .choice(change.effect())
                .list(change.agents(), (agent, out) -> out.varint(agent))
                .varint(change.delayMs())
                .varint(change.jitterMs())
                .varint(change.kbitS())
                .float64(change.loss());
      }
      if (block.size() >= BLOCK_BYTES) {
        flush();
      }
    }

    void flush() throws IOException {
      ByteWriter framed = new ByteWriter(block.size() + 5).u8(VERSION).int32(block.size());
      framed.raw(block.array(), 0, block.size());
      Files.write(file, framed.toBytes(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      block.clear();
    }
  }

  private static final class PartReader implements TraceSource {
    private final DataInputStream file;
    private ByteReader block = new ByteReader(new byte[0]);
    private Event previous = EventCodec.ORIGIN;

    PartReader(InputStream file) {
      this.file = new DataInputStream(new BufferedInputStream(file));
    }

    @Override
    public @Nullable TraceLine next() {
      if (block.remaining() == 0 && !nextBlock()) {
        return null;
      }
      int agent = block.index() - 1;
      if (agent >= 0) {
        previous = EventCodec.read(0, previous, block);
        return new TraceLine.Recorded(agent, previous);
      }
      return new TraceLine.LinkChange(
          block.varint(),
          block.choice(TraceLine.Effect.values()),
          block.list(ByteReader::index),
          block.index(),
          block.index(),
          block.index(),
          block.float64());
    }

    @Override
    public void close() {
      try {
        file.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private boolean nextBlock() {
      try {
        byte[] version = file.readNBytes(1);
        if (version.length == 0) {
          return false;
        }
        new ByteReader(version).version(VERSION, "a part of the trace");
        block = new ByteReader(file.readNBytes(file.readInt()));
        return block.remaining() > 0;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
