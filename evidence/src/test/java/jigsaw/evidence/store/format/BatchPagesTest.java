package jigsaw.evidence.store.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.evidence.store.Logs;
import org.junit.jupiter.api.Test;

class BatchPagesTest {
  private final Deque<ByteWriter> free = new ArrayDeque<>();

  @Test
  void aGenerationTakesTheLastOnesPagesAndOnlySoManyAreKept() {
    fill(10).release(4L * BatchPages.PAGE_BYTES);
    assertThat(free).hasSize(4);

    BatchPages next = fill(3);
    assertThat(free).isEmpty();
    for (OpenBlock block : next.complete(new AgentBlocks(), 0)) {
      assertThat(block.events(block.first(), block.last()).events())
          .containsExactlyElementsOf(Logs.batch(0, block.first(), block.last()).events());
    }
  }

  @Test
  void anEntryThatIsLongerThanAPageHasItsOwn() {
    byte[] wide = new byte[BatchPages.PAGE_BYTES + 1];
    Arrays.fill(wide, (byte) 7);
    BatchPages pages = new BatchPages(free);
    pages.add(EncodedBatch.of(Logs.batch(0, 1, 1)), false);
    pages.add(new EncodedBatch().wrap(0, true, wide, 0, wide.length), false);
    pages.add(EncodedBatch.of(Logs.batch(0, 2, 2)), false);

    List<OpenBlock> blocks = pages.complete(new AgentBlocks(), 0);
    assertThat(blocks.get(0).events(1, 2).events())
        .containsExactlyElementsOf(Logs.batch(0, 1, 2).events());
    assertThat(blocks.get(1).payload().toBytes()).isEqualTo(wide);
    pages.release(Long.MAX_VALUE);
    assertThat(free).hasSize(2);
  }

  @Test
  void everyPartOfABlockOfUnevenBatchesIsReadExactly() {
    BatchPages pages = new BatchPages(free);
    for (long seq = 5, count = 1; seq < 50; seq += count, count = count % 4 + 1) {
      pages.add(EncodedBatch.of(Logs.batch(0, seq, seq + count - 1)), false);
    }
    OpenBlock block = pages.complete(new AgentBlocks(), 0).getFirst();

    assertThat(block.last()).isGreaterThanOrEqualTo(49);
    for (long from = block.first(); from <= block.last(); from++) {
      for (long through = from; through <= block.last(); through++) {
        assertThat(block.events(from, through).events())
            .containsExactlyElementsOf(Logs.batch(0, from, through).events());
      }
    }
  }

  @Test
  void aShortReadDoesNotLookAtEveryBatchOfItsBlock() {
    ByteWriter page = new ByteWriter(BatchPages.PAGE_BYTES);
    free.add(page);
    BatchPages pages = new BatchPages(free);
    int[] ends = new int[201];
    for (int seq = 1; seq <= 200; seq++) {
      pages.add(EncodedBatch.of(Logs.batch(0, seq, seq)), false);
      ends[seq] = page.size();
    }
    OpenBlock block = pages.complete(new AgentBlocks(), 0).getFirst();

    // These bytes are no records, so a read that looked at these batches would throw.
    Arrays.fill(page.array(), ends[1], ends[40], (byte) 0xff);
    Arrays.fill(page.array(), ends[160], ends[200], (byte) 0xff);

    assertThat(block.last()).isEqualTo(200);
    assertThat(block.events(120, 121).events())
        .containsExactlyElementsOf(Logs.batch(0, 120, 121).events());
  }

  /** With a little more than that many pages. */
  private BatchPages fill(int count) {
    BatchPages pages = new BatchPages(free);
    for (long seq = 1; pages.bytes() < (count + 0.5) * BatchPages.PAGE_BYTES; seq += 100) {
      pages.add(EncodedBatch.of(Logs.batch(0, seq, seq + 99)), false);
    }
    return pages;
  }
}
