package jigsaw.migration;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.delta.MissionDelta;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.schema.shard.StoredShardConfig;
import jigsaw.schema.shard.StoredShardHead;
import jigsaw.schema.shard.StoredShards;
import jigsaw.schema.shard.StoredSnapshotHead;

/**
 * A shard as release 0.5.0 ran it. It takes that release's snapshots and log entries, and those of
 * the four before, writes the ledger that they wrote, and gives its state in today's form.
 */
public final class FormerShard {
  private static final int LAST_SNAPSHOT_FORMAT = 2;
  private static final int LAST_ENTRY_FORMAT = 5;
  private static final int CONFIG_ENTRY_FORMAT = 0x41;

  private final int shard;
  private final Mission first;
  private final Frozen origin;
  private final Frozen state;

  /**
   * @param first the cluster's first mission
   * @param shardOfPlace by rule and place, for at least that mission's
   * @param ledgerFile takes the bytes for an offset of the ledger's file
   */
  public FormerShard(
      int shard,
      long firstRevision,
      Mission first,
      int shardCount,
      List<List<Integer>> shardOfPlace,
      BiConsumer<Long, ByteBuffer> ledgerFile) {
    this.shard = shard;
    this.first = first;
    Frozen placement =
        Frozen.type("wire.Placement")
            .create(
                1L,
                List.of(),
                1,
                List.of(),
                Collections.nCopies(shardCount, List.of()),
                List.of(),
                shardOfPlace);
    origin =
        Frozen.type("mission.shard.ShardConfig")
            .create(firstRevision, FormerDecider.rulebookOf(first), placement);
    state = newState(() -> origin, ledgerFile);
  }

  public static boolean isSnapshot(byte[] snapshot) {
    return snapshot.length > 0 && snapshot[0] > 0 && snapshot[0] <= LAST_SNAPSHOT_FORMAT;
  }

  public static boolean isEntry(byte[] entry) {
    return entry.length > 0
        && ((entry[0] > 0 && entry[0] <= LAST_ENTRY_FORMAT) || entry[0] == CONFIG_ENTRY_FORMAT);
  }

  public void restore(byte[] snapshot) {
    state.call("restore", snapshot);
  }

  public void apply(byte[] entry) {
    state.call("apply", entry, (LongSupplier) () -> 0, (Runnable) () -> {});
  }

  /** One that {@link #restore} takes, so that more entries of those releases can follow. */
  public byte[] snapshot() {
    return state.call("snapshot").call("toBytes").as();
  }

  /** A snapshot in today's form. This shard can still go on. */
  public byte[] migrated() {
    Frozen copy = newState(() -> state.call("config"), (_, _) -> {});
    copy.call("restore", snapshot());
    StoredShardHead head =
        StoredShardHead.newBuilder()
            .setTimeMs(copy.call("timeMs").number())
            .setConfig(migrated(copy.call("config")))
            .setFenceMs(copy.field("fenceMs").number())
            .setStreams(ByteString.copyFrom(copy.field("streams").written("write")))
            .build();
    return new ByteWriter()
        .u8(LAST_SNAPSHOT_FORMAT + 1)
        .blob(StoredSnapshotHead.getDefaultInstance().toByteArray())
        .blob(head.toByteArray())
        .raw(FormerDecider.migrate(copy.call("decider")))
        .raw(copy.call("ledger").writtenDeferred())
        .toBytes();
  }

  private StoredShardConfig migrated(Frozen config) {
    Mission mission =
        MissionCodec.decode(
            Frozen.type("core.spec.MissionCodec")
                .call("encode", config.call("rules").call("mission"))
                .as());
    StoredShardConfig.Builder stored =
        StoredShardConfig.newBuilder()
            .setRevision(config.call("revision").number())
            .setChangeNumber(mission.changeNumber())
            .setInDoubt(config.call("inDoubt").<Boolean>as());
    if (mission.changeNumber() != first.changeNumber()) {
      ByteWriter delta = new ByteWriter();
      MissionDelta.write(first, mission, delta);
      stored.setMissionDelta(ByteString.copyFrom(delta.toBytes()));
      for (int rule = 0; rule < mission.rules().size(); rule++) {
        List<Integer> shards = config.call("shardsOf", rule).as();
        int known = origin.call("shardsOf", rule).items().size();
        stored.addAddedPlaces(
            StoredShards.newBuilder().addAllShards(shards.subList(known, shards.size())));
      }
    }
    return stored.build();
  }

  /** Its ledger opens one file, and only ever writes to it while it applies entries. */
  private Frozen newState(Supplier<Frozen> known, BiConsumer<Long, ByteBuffer> ledgerFile) {
    Frozen file =
        Frozen.type("host.DiskFile")
            .implement(
                (_, method, arguments) -> {
                  if (!method.getName().equals("write")) {
                    throw new UnsupportedOperationException(method.getName());
                  }
                  ledgerFile.accept((Long) arguments[0], (ByteBuffer) arguments[1]);
                  return null;
                });
    Frozen disk =
        Frozen.type("host.Disk")
            .implement((_, method, _) -> method.getName().equals("open") ? file.value() : null);
    Supplier<Object> knownConfig = () -> known.get().as();
    return Frozen.type("mission.shard.ShardState")
        .create(shard, origin, knownConfig, Frozen.type("mission.ledger.Ledger").create(disk));
  }
}
