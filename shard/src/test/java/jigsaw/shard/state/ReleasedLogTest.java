package jigsaw.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.MissionCodec;
import jigsaw.host.Disk;
import jigsaw.host.sim.World;
import jigsaw.shard.ledger.Ledger;
import jigsaw.wire.Placement;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A restart decides the log's entries again. If an upgrade changed even the order of their records,
 * cursors would point elsewhere, and members with different snapshots would disagree.
 */
class ReleasedLogTest {
  /** Simulated shards, each with its index, first configuration, entries and ledger. */
  static List<Path> shards() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/releases"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("shards")
  void theEntriesOfAReleaseGiveTheLedgerThatItWrote(Path fixture) throws IOException {
    ByteReader in = new ByteReader(Files.readAllBytes(fixture));
    int shard = in.index();
    ShardConfig origin =
        new ShardConfig(
            in.varint(), new Rulebook(MissionCodec.decode(in.blob())), Placement.read(in));
    Disk disk = new World(1).addMachine().host().disk("shard");
    ShardState state = new ShardState(shard, origin, () -> origin, new Ledger(disk));

    in.list(ByteReader::blob).forEach(state::apply);

    state.catchUpWithFormer();
    byte[] released = in.blob();
    assertThat(disk.readAll("verdicts.ledger")).isEqualTo(released);
    assertThat(state.ledger().sizeBytes()).isEqualTo(released.length);
  }
}
