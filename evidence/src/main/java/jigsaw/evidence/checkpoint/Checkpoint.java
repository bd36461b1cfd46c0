package jigsaw.evidence.checkpoint;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.evidence.state.FoldSnapshot;
import jigsaw.evidence.state.OpenReports;
import jigsaw.wire.report.StreamPosition;
import jigsaw.wire.report.ToShard.Prerequisite;

/**
 * A stripe's state as one checksummed file.
 *
 * @param durable by squad and slot, what was known to be durable here
 * @param snapshots the latest one of each squad, whichever replica took it
 */
public record Checkpoint(Map<Integer, List<EntryRanges>> durable, List<FoldSnapshot> snapshots) {
  public static final Checkpoint NONE = new Checkpoint(Map.of(), List.of());

  private static final int FORMAT = 3;

  byte[] toBytes(Mission mission) {
    ByteWriter out = new ByteWriter((1 << 16) + FoldSnapshotCodec.sizeBytes(snapshots)).u8(FORMAT);
    out.text(mission.name()).varint(mission.version()).varint(mission.startsMs());
    out.list(
        durable.entrySet(),
        (squad, to) -> to.varint(squad.getKey()).list(squad.getValue(), EntryRanges::write));
    FoldSnapshotCodec.write(snapshots, out);
    return Checksums.seal(out, 0).toBytes();
  }

  /** Throws {@link MalformedException} if the file is damaged or is not of this mission. */
  public static Checkpoint read(byte[] file, Rulebook rulebook, int self) {
    ByteReader in = Checksums.open(file);
    if (in == null) {
      throw new MalformedException("its checksum is wrong");
    }
    int format = in.versionUpTo(FORMAT, "the checkpoint");
    Mission mission = rulebook.mission();
    if (!in.text().equals(mission.name())
        || in.varint() > mission.version()
        || in.varint() != mission.startsMs()) {
      throw new MalformedException("it is of another mission, or a later version of it");
    }
    if (format < 3) {
      return readOwnFolds(in, format, rulebook, self);
    }
    Map<Integer, List<EntryRanges>> durable = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      durable.put(in.index(), in.list(EntryRanges::read));
    }
    return new Checkpoint(durable, FoldSnapshotCodec.read(in));
  }

  /** In versions 1 and 2 every replica had folded all that was durable there. */
  private static Checkpoint readOwnFolds(ByteReader in, int format, Rulebook rulebook, int self) {
    Map<Integer, byte[]> squads = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      squads.put(in.index(), in.blob());
    }
    OpenReports open =
        OpenReports.of(
            in.list(
                shard ->
                    new OpenReports.OfShard(
                        List.of(new Prerequisite(self, StreamPosition.read(shard))),
                        shard.list(
                            one ->
                                format == 1
                                    ? Report.readFirstVersion(rulebook, one)
                                    : Report.read(rulebook, one)))));
    Map<Integer, List<EntryRanges>> durable = new TreeMap<>();
    List<FoldSnapshot> snapshots = new ArrayList<>();
    squads.forEach(
        (squad, bytes) -> {
          ByteReader state = new ByteReader(bytes);
          List<EntryRanges> folded = state.list(EntryRanges::read);
          long size = folded.stream().mapToLong(h -> h.events().size() + h.windows().size()).sum();
          durable.put(squad, folded);
          snapshots.add(new FoldSnapshot(squad, size, state.raw(state.remaining()), open));
        });
    return new Checkpoint(durable, snapshots);
  }
}
