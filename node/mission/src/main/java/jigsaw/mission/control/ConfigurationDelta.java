package jigsaw.mission.control;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Deltas;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.MissionDelta;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.KeyRing;
import jigsaw.wire.keys.KeyRingDelta;

/**
 * A configuration as its difference from an earlier one, its base. This is the form of the control
 * group's entries and snapshots, of each node's own copy, and of what nodes tell each other.
 */
final class ConfigurationDelta {
  private static final int FORMAT = 3;

  /** Releases up to 0.2.0 wrote all of a configuration but the first mission. */
  private static final int WHOLE_FORMAT = 1;

  private ConfigurationDelta() {}

  static byte[] between(Configuration base, Configuration next) {
    ByteWriter out =
        ConfigurationId.of(base).write(new ByteWriter().u8(FORMAT).varint(next.revision()));
    MissionDelta.write(base.mission(), next.mission(), out);
    boolean placed = !next.placement().equals(base.placement());
    out.bool(placed);
    if (placed) {
      writePlacement(base.placement(), next.placement(), out);
    }
    Deltas.writeMap(
        base.settings(),
        next.settings(),
        out,
        (name, to) -> to.text(name),
        (entry, to) -> to.text(entry.getValue()));
    KeyRingDelta.write(base.keys(), next.keys(), next.mission(), out);
    Deltas.writeList(base.audit(), next.audit(), out, AuditEntry::write);
    return out.toBytes();
  }

  /** The configuration that the delta makes, if its base is among these. */
  static Optional<Configuration> read(List<Configuration> bases, ByteReader in) {
    int format = in.versionUpTo(FORMAT, "the configuration");
    long revision = in.varint();
    if (format == WHOLE_FORMAT) {
      Configuration known = bases.getFirst();
      return revision > known.revision()
          ? Optional.of(readWhole(known, revision, in))
          : Optional.empty();
    }
    ConfigurationId stamp = ConfigurationId.read(in);
    return bases.stream()
        .filter(base -> ConfigurationId.of(base).equals(stamp))
        .findFirst()
        .map(base -> readAfter(base, revision, in));
  }

  private static Configuration readAfter(Configuration base, long revision, ByteReader in) {
    Mission mission = MissionDelta.read(base.mission(), in);
    return new Configuration(
        revision,
        mission,
        in.bool() ? readPlacement(base.placement(), in) : base.placement(),
        Deltas.readMap(base.settings(), in, ByteReader::text, _ -> in.text()),
        KeyRingDelta.read(base.keys(), mission, in),
        Deltas.readList(base.audit(), in, AuditEntry::read));
  }

  /** Most of a placement is its places' shards, and those never change. */
  private static void writePlacement(Placement base, Placement next, ByteWriter out) {
    next.withPlaces(List.of()).write(out);
    out.varint(next.shardOfPlace().size());
    for (int rule = 0; rule < next.shardOfPlace().size(); rule++) {
      Deltas.writeList(
          shardsOf(base, rule), shardsOf(next, rule), out, (shard, to) -> to.varint(shard));
    }
  }

  private static Placement readPlacement(Placement base, ByteReader in) {
    Placement read = Placement.read(in);
    return read.withPlaces(
        IntStream.range(0, in.count())
            .mapToObj(rule -> Deltas.readList(shardsOf(base, rule), in, ByteReader::index))
            .toList());
  }

  private static List<Integer> shardsOf(Placement placement, int rule) {
    return rule < placement.shardOfPlace().size() ? placement.shardOfPlace().get(rule) : List.of();
  }

  private static Configuration readWhole(Configuration known, long revision, ByteReader in) {
    boolean sameMission = in.varint() == known.mission().version();
    byte[] encoded = in.blob();
    Placement placement = Placement.read(in);
    // The squads that were being filled. Their replicas compare what they hold at every start.
    in.list(from -> List.of(from.index(), from.index()));
    return new Configuration(
        revision,
        sameMission ? known.mission() : MissionCodec.decode(encoded),
        placement,
        readSettings(in),
        KeyRing.decode(in.blob()),
        in.list(AuditEntry::read));
  }

  private static Map<String, String> readSettings(ByteReader in) {
    Map<String, String> read = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      read.put(in.text(), in.text());
    }
    return read;
  }
}
