package jigsaw.mission.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.MissionCodec;
import jigsaw.host.Disk;
import jigsaw.host.sim.World;
import jigsaw.mission.ledger.Ledger;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

/**
 * A restart decides the log's entries again. If an upgrade changed even the order of their records,
 * cursors would point elsewhere, and members with different snapshots would disagree.
 */
class ReleasedLogTest {
  /** A simulated shard of 0.1.0: its index, mission, placement, entries and ledger. */
  private static final Path FIXTURE = Path.of("src/test/releases/0.1.0-shard.bin");

  @Test
  void theEntriesOfAReleaseGiveTheLedgerThatItWrote() throws IOException {
    ByteReader in = new ByteReader(Files.readAllBytes(FIXTURE));
    int shard = in.index();
    Edition origin =
        new Edition(1, new Rulebook(MissionCodec.decode(in.blob())), Placement.read(in));
    Disk disk = new World(1).addMachine().host().disk("shard");
    ShardState state = new ShardState(shard, origin, () -> origin, new Ledger(disk));

    in.list(ByteReader::blob).forEach(entry -> state.apply(entry, () -> {}));

    assertThat(disk.readAll("verdicts.ledger")).isEqualTo(in.blob());
  }
}
