package jigsaw.squad;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.wire.report.StreamPosition;

/**
 * A stripe's state as one checksummed file.
 *
 * @param squads by squad, its partial state with the exact ranges folded
 * @param streams by shard, what the folds have reported and the shard may not have
 */
record Checkpoint(Map<Integer, byte[]> squads, List<ReportStream.Saved> streams) {
  static final Checkpoint NONE = new Checkpoint(Map.of(), List.of());

  private static final int FORMAT = 2;

  byte[] toBytes(Mission mission) {
    ByteWriter out = new ByteWriter(1 << 16).u8(FORMAT);
    out.text(mission.name()).varint(mission.version()).varint(mission.startsMs());
    out.list(squads.entrySet(), (squad, to) -> to.varint(squad.getKey()).blob(squad.getValue()));
    out.list(
        streams,
        (saved, to) -> {
          saved.committed().write(to);
          to.list(saved.uncommitted(), Report::write);
        });
    return out.int32(checksum(out.array(), out.size())).toBytes();
  }

  /** Throws {@link MalformedException} if the file is damaged or is not of this mission. */
  static Checkpoint read(byte[] file, Rulebook rulebook) {
    int length = file.length - Integer.BYTES;
    if (length < 0 || checksum(file, length) != ByteBuffer.wrap(file).getInt(length)) {
      throw new MalformedException("its checksum is wrong");
    }
    ByteReader in = new ByteReader(file, 0, length);
    int format = in.versionUpTo(FORMAT, "the checkpoint");
    Mission mission = rulebook.mission();
    if (!in.text().equals(mission.name())
        || in.varint() > mission.version()
        || in.varint() != mission.startsMs()) {
      throw new MalformedException("it is of another mission, or a later version of it");
    }
    Map<Integer, byte[]> squads = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      squads.put(in.index(), in.blob());
    }
    return new Checkpoint(
        squads,
        in.list(
            shard ->
                new ReportStream.Saved(
                    StreamPosition.read(shard),
                    shard.list(
                        one ->
                            format == 1
                                ? Report.readFirstVersion(rulebook, one)
                                : Report.read(rulebook, one)))));
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
