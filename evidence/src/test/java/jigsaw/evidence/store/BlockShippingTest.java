package jigsaw.evidence.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.EventColumns;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.evidence.store.format.FileName;
import jigsaw.evidence.store.format.StoredBlock;
import jigsaw.host.DiskFile;
import org.junit.jupiter.api.Test;

class BlockShippingTest {
  private static final int EVENTS = 600;

  private final StoreRig from = new StoreRig(1, 2048);
  private final StoreRig to = new StoreRig(2, 2048);
  private final RangeSet counted = new RangeSet();

  BlockShippingTest() {
    from.store().append(Logs.marker(0, 7, 100));
    from.fill(2, 1, EVENTS);
    from.store().expiry().closeGeneration();
    from.world.runFor(200);
  }

  @Test
  void aLogIsCopiedNewestFirstAndOutlastsARestart() {
    while (counted.size() < EVENTS) {
      long before = counted.size();
      assertThat(take(to, read(RangeSet.of(1, EVENTS).minus(counted), 500))).isTrue();
      assertThat(to.store().heldEvents(0)).as("held before it is synced").isEqualTo(counted);
      to.world.runFor(200);
      assertThat(counted).isEqualTo(RangeSet.of(EVENTS + 1 - counted.size(), EVENTS));
      assertThat(counted.size() - before).isBetween(1L, EVENTS / 2L);
    }
    assertThat(to.verified(0)).isEqualTo(counted);
    to.machine.restart();
    assertThat(to.verified(0)).isEqualTo(counted);
    assertThat(to.verified(1).isEmpty()).isTrue();
  }

  @Test
  void aPowerLossAtAnyMomentKeepsAllThatWasCounted() {
    List<ShippedBlock> blocks = read(RangeSet.of(1, EVENTS), 1 << 20);
    for (int ms = 0; counted.isEmpty(); ms++) {
      StoreRig rig = new StoreRig(ms, 2048);
      assertThat(take(rig, blocks)).isTrue();
      rig.world.runFor(ms);
      rig.machine.crash();
      rig.machine.restart();
      assertThat(counted.minus(rig.verified(0)).isEmpty()).isTrue();
    }
  }

  @Test
  void anAccountThatIsAppendedMeanwhileStaysAndItsBlockIsNotCounted() {
    assertThat(take(to, read(RangeSet.of(1, EVENTS), 1 << 20))).isTrue();
    to.store().append(Logs.otherAccount(0, 300, 300));
    to.world.runFor(200);

    assertThat(counted.contains(300)).isFalse();
    assertThat(counted.size()).isGreaterThan(EVENTS / 2);
    assertThat(to.readAll(0)).containsEntry(300L, Logs.otherAccount(0, 300, 300).first());
    to.machine.restart();
    assertThat(to.readAll(0)).containsEntry(300L, Logs.otherAccount(0, 300, 300).first());
  }

  @Test
  void numbersThatAreHeldOrUnderWayAreNotTaken() {
    List<ShippedBlock> blocks = read(RangeSet.of(1, EVENTS), 1 << 20);
    to.store().append(Logs.batch(0, EVENTS, EVENTS));

    assertThat(take(to, blocks)).isFalse();
    assertThat(take(to, blocks.subList(0, 2))).isTrue();
    assertThat(take(to, blocks.subList(1, 3))).isFalse();
  }

  @Test
  void onlyWholeBlocksOfASingleAccountAreRead() {
    assertThat(read(RangeSet.of(2, EVENTS - 1), 1 << 20))
        .isNotEmpty()
        .allMatch(block -> block.first() > 2 && block.last() < EVENTS);

    from.store().supersede(Logs.otherAccount(0, 300, 300));
    assertThat(read(RangeSet.of(1, EVENTS), 1 << 20)).isEmpty();
  }

  @Test
  void aBlockUnpacksToWhatWasAppendedAndNoChangedBitIsRead() {
    List<ShippedBlock> blocks =
        read(new EntryRanges(RangeSet.of(1, 150), RangeSet.of(7, 7)), 1 << 20);
    assertThat(blocks).hasSizeGreaterThan(1);
    for (ShippedBlock block : blocks) {
      ByteWriter out = new ByteWriter();
      block.write(out);
      EncodedBatch batch =
          ShippedBlock.read(new ByteReader(out.toBytes())).unpack(new EventColumns()).getFirst();
      assertThat(
              batch.isMarker()
                  ? batch.marker().sameAccount(Logs.marker(0, 7, 100))
                  : batch.events().equals(Logs.batch(0, block.first(), block.last())))
          .isTrue();
      for (int at = 0; at < out.size(); at++) {
        byte[] changed = out.toBytes();
        changed[at] ^= 1;
        assertThatThrownBy(() -> ShippedBlock.read(new ByteReader(changed)))
            .isInstanceOf(MalformedException.class);
      }
    }
  }

  @Test
  void neighboursAreReadTogetherAndADamagedBlockCostsOnlyItself() {
    Supplier<List<ShippedBlock>> readBoth =
        () -> {
          SortedMap<Integer, EntryRanges> both = new TreeMap<>();
          both.put(0, new EntryRanges(RangeSet.of(1, EVENTS), RangeSet.of(7, 7)));
          both.put(1, new EntryRanges(RangeSet.of(1, EVENTS), new RangeSet()));
          List<ShippedBlock> blocks = new ArrayList<>();
          from.store().shipping().read(both, 1 << 20, blocks::addAll);
          from.world.runFor(200);
          return blocks;
        };
    List<ShippedBlock> blocks = readBoth.get();
    assertThat(take(to, blocks)).isTrue();
    to.world.runFor(200);
    assertThat(to.verified(0)).isEqualTo(RangeSet.of(1, EVENTS));
    assertThat(to.verified(1)).isEqualTo(RangeSet.of(1, EVENTS));

    StoredBlock damaged = blocks.getFirst().entry();
    try (DiskFile file = from.disk().open(FileName.segment(damaged.generation()).toString())) {
      file.write(damaged.offset() + 5, ByteBuffer.wrap(new byte[] {1, 2, 3}));
    }
    assertThat(readBoth.get()).hasSize(blocks.size() - 1);
  }

  private List<ShippedBlock> read(RangeSet events, int bytes) {
    return read(new EntryRanges(events, new RangeSet()), bytes);
  }

  private List<ShippedBlock> read(EntryRanges wanted, int bytes) {
    List<ShippedBlock> blocks = new ArrayList<>();
    from.store().shipping().read(new TreeMap<>(Map.of(0, wanted)), bytes, blocks::addAll);
    from.world.runFor(200);
    return blocks;
  }

  private boolean take(StoreRig rig, List<ShippedBlock> blocks) {
    return rig.store()
        .shipping()
        .take(blocks, held -> held.forEach(block -> counted.add(block.first(), block.last())));
  }
}
