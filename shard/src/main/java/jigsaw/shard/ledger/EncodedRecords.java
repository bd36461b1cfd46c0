package jigsaw.shard.ledger;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import jigsaw.api.feed.FeedBlock;
import jigsaw.api.feed.RecordCodec;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Records together with their encoding, which is the same in the log, the feed and the ledger. They
 * are decoded only when asked for, so that readers need not wait for that.
 */
public final class EncodedRecords {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int BLOCK_RECORDS = 8192;

  private final List<byte[]> blocks;
  private @Nullable List<Verdict> records;

  private EncodedRecords(@Nullable List<Verdict> records, List<byte[]> blocks) {
    this.records = records;
    this.blocks = blocks;
  }

  public static EncodedRecords of(List<Verdict> records) {
    List<byte[]> blocks = new ArrayList<>();
    for (Iterator<Verdict> next = records.iterator(); next.hasNext(); ) {
      RecordCodec packed = new RecordCodec();
      while (next.hasNext() && packed.sizeBytes() < BLOCK_BYTES && packed.count() < BLOCK_RECORDS) {
        packed.add(next.next());
      }
      ByteWriter block = new ByteWriter(packed.sizeBytes() + 8);
      packed.writeTo(block);
      blocks.add(block.toBytes());
    }
    return new EncodedRecords(records, blocks);
  }

  /** Each block is what {@link RecordCodec#read} reads. */
  public static EncodedRecords ofBlocks(List<byte[]> blocks) {
    return new EncodedRecords(null, blocks);
  }

  public List<byte[]> blocks() {
    return blocks;
  }

  public List<Verdict> records() {
    if (records == null) {
      List<Verdict> decoded = new ArrayList<>();
      blocks.forEach(block -> decoded.addAll(RecordCodec.read(new ByteReader(block))));
      records = decoded;
    }
    return records;
  }

  List<FeedBlock> numbered(long position, long decidedMs) {
    List<FeedBlock> numbered = new ArrayList<>();
    for (byte[] block : blocks) {
      numbered.add(FeedBlock.of(position, decidedMs, block));
      position = numbered.getLast().endPosition();
    }
    return numbered;
  }
}
