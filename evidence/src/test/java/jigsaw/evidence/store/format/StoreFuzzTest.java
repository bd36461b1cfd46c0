package jigsaw.evidence.store.format;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.bytes.Release;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.EventColumns;
import jigsaw.core.log.LogKind;
import jigsaw.evidence.store.Logs;
import jigsaw.host.sim.ParserFuzzer;
import org.junit.jupiter.api.Test;

/** The store's formats behind right checksums. {@link DamageTest} damages whole files. */
class StoreFuzzTest {
  private static final long SALT = 7;

  @Test
  void journalFrames() {
    JournalFrame sound = new JournalFrame();
    sound.add(EncodedBatch.of(Logs.batch(0, 1, 40)), false);
    sound.add(EncodedBatch.of(Logs.marker(0, 9, 40)), true);
    Release newest = new Release("newest", Release.current().newestFormat());
    newest.use(newest.newestFormat());
    newest.run(() -> sound.noteDurable(0, LogKind.EVENTS, 1, 40));
    ByteBuffer frame = sound.seal(SALT);
    frame.position(Long.BYTES + Integer.BYTES);
    byte[] records = new byte[frame.remaining() - Checksums.BYTES];
    frame.get(records);
    ParserFuzzer.fuzz(
        List.of(records),
        content -> {
          int length = Long.BYTES + Integer.BYTES + content.length + Checksums.BYTES;
          byte[] journal =
              Checksums.seal(new ByteWriter().int64(SALT).int32(length).raw(content), 0).toBytes();
          BatchPages pages = new BatchPages(new ArrayDeque<>());
          JournalFrame.replay(
              journal,
              SALT,
              // Only agents of the roster are ever journaled, and the pages have a table of them.
              (batch, supersedes) ->
                  pages.add(
                      batch.wrap(0, batch.isMarker(), journal, batch.offset(), batch.length()),
                      supersedes));
          if (pages.has(0)) {
            pages.complete(new AgentBlocks(), 0);
          }
        });
  }

  @Test
  void indexEntries() {
    ByteWriter out = new ByteWriter();
    new StoredBlock(LogKind.EVENTS, 1, 400, 0, Logs.START_MS, Logs.START_MS + 9, 3, 70_000, 4096)
        .write(out);
    ParserFuzzer.fuzz(List.of(out.toBytes()), bytes -> StoredBlock.read(new ByteReader(bytes)));
  }

  @Test
  void segmentBlocks() {
    OpenBlock block = blockOf(Logs.batch(0, 1, 64));
    ParserFuzzer.fuzz(
        List.of(block.payload().toBytes()),
        payload -> {
          ByteReader in = new ByteReader(payload);
          Event previous = EventCodec.skip(32, in);
          for (long seq = 33; seq <= block.last(); seq++) {
            previous = EventCodec.read(seq, previous, in);
          }
        });
  }

  @Test
  void packedBlocks() {
    OpenBlock block = blockOf(Logs.batch(0, 1, 80));
    EventColumns columns = new EventColumns();
    ByteWriter packed = new ByteWriter();
    block.pack(columns, packed);
    ParserFuzzer.fuzz(List.of(packed.toBytes()), bytes -> columns.unpack(new ByteReader(bytes)));
  }

  private static OpenBlock blockOf(EventBatch batch) {
    BatchPages pages = new BatchPages(new ArrayDeque<>());
    pages.add(EncodedBatch.of(batch), false);
    return pages.complete(new AgentBlocks(), batch.agent()).getFirst();
  }
}
