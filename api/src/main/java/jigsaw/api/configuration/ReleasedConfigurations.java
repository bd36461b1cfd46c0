package jigsaw.api.configuration;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.Deltas;
import jigsaw.core.delta.MissionDelta;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.KeyRing;
import jigsaw.wire.keys.KeyRingDelta;

/** Reads a {@link ConfigurationDelta} as releases up to 0.5.0 wrote it. */
final class ReleasedConfigurations {
  /** Releases up to 0.2.0 wrote all of a configuration but the first mission. */
  private static final int WHOLE_FORMAT = 1;

  private ReleasedConfigurations() {}

  static Optional<Configuration> read(List<Configuration> bases, int format, ByteReader in) {
    long revision = in.varint();
    if (format == WHOLE_FORMAT) {
      Configuration known = bases.getFirst();
      return revision > known.revision()
          ? Optional.of(readWhole(known, revision, in))
          : Optional.empty();
    }
    return ConfigurationId.read(in).among(bases).map(base -> readAfter(base, revision, in));
  }

  private static Configuration readAfter(Configuration base, long revision, ByteReader in) {
    Mission mission = MissionDelta.read(base.mission(), in);
    return new Configuration(
        revision,
        mission,
        in.bool() ? ConfigurationDelta.readPlacement(base.placement(), in) : base.placement(),
        Deltas.readMap(base.settings(), in, ByteReader::text, _ -> in.text()),
        KeyRingDelta.read(base.keys(), mission, in),
        List.of(),
        Deltas.readList(base.audit(), in, ReleasedConfigurations::readEntry));
  }

  private static AuditEntry readEntry(ByteReader in) {
    return new AuditEntry(
        in.varint(),
        in.varint(),
        new Order(in.text(), in.text(), in.text(), in.text()),
        in.list(ByteReader::text));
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
        List.of(),
        in.list(ReleasedConfigurations::readEntry));
  }

  private static Map<String, String> readSettings(ByteReader in) {
    Map<String, String> read = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      read.put(in.text(), in.text());
    }
    return read;
  }
}
