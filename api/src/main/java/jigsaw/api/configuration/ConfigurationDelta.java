package jigsaw.api.configuration;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.region.RegionMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Deltas;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.delta.MissionDelta;
import jigsaw.core.spec.Mission;
import jigsaw.schema.configuration.StoredConfiguration;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.KeyRingDelta;

/**
 * A configuration as its difference from an earlier one, its base. This is the form of the control
 * group's entries and snapshots, of each node's own copy, and of what nodes tell each other.
 */
public final class ConfigurationDelta {
  /** The byte before a {@link StoredConfiguration}. */
  private static final int FORMAT = 4;

  private ConfigurationDelta() {}

  public static byte[] between(Configuration base, Configuration next) {
    StoredConfiguration.Builder stored =
        StoredConfiguration.newBuilder()
            .setRevision(next.revision())
            .setBaseRevision(base.revision())
            .setBaseDigest(ConfigurationId.of(base).digest())
            .setMissionDelta(
                written(out -> MissionDelta.write(base.mission(), next.mission(), out)))
            .setKeysDelta(
                written(out -> KeyRingDelta.write(base.keys(), next.keys(), next.mission(), out)));
    if (!next.placement().equals(base.placement())) {
      stored.setPlacementDelta(
          written(out -> writePlacement(base.placement(), next.placement(), out)));
    }
    if (!next.regionMap().equals(base.regionMap())) {
      stored.setAtlas(ByteString.copyFrom(next.regionMap().encode()));
    }
    putSettings(base.settings(), next.settings(), stored);
    putAudit(base.audit(), next.audit(), stored);
    base.plans().stream()
        .filter(plan -> !next.plans().contains(plan))
        .forEach(plan -> stored.addRemovedPlans(plan.id()));
    next.plans().stream()
        .filter(plan -> !base.plans().contains(plan))
        .forEach(plan -> stored.addAddedPlans(plan.toStored()));
    return new ByteWriter().u8(FORMAT).raw(stored.build().toByteArray()).toBytes();
  }

  /** The configuration that the delta makes, if its base is among these. */
  public static Optional<Configuration> read(List<Configuration> bases, ByteReader in) {
    int format = in.versionUpTo(FORMAT, "the configuration");
    if (format < FORMAT) {
      return ReleasedConfigurations.read(bases, format, in);
    }
    try {
      StoredConfiguration stored = StoredConfiguration.parseFrom(in.raw(in.remaining()));
      return new ConfigurationId(stored.getBaseRevision(), stored.getBaseDigest())
          .among(bases)
          .map(base -> after(base, stored));
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("the configuration: " + e.getMessage());
    }
  }

  private static Configuration after(Configuration base, StoredConfiguration stored) {
    Mission mission = MissionDelta.read(base.mission(), reader(stored.getMissionDelta()));
    Map<String, String> settings = new TreeMap<>(base.settings());
    stored.getRemovedSettingsList().forEach(settings::remove);
    settings.putAll(stored.getChangedSettingsMap());
    return new Configuration(
            stored.getRevision(),
            mission,
            stored.getPlacementDelta().isEmpty()
                ? base.placement()
                : readPlacement(base.placement(), reader(stored.getPlacementDelta())),
            Collections.unmodifiableMap(settings),
            KeyRingDelta.read(base.keys(), mission, reader(stored.getKeysDelta())),
            List.of(),
            Stream.concat(
                    base.audit().stream().limit(stored.getKeptEntries()),
                    stored.getAddedEntriesList().stream().map(AuditEntry::of))
                .toList(),
            stored.getAtlas().isEmpty()
                ? base.regionMap()
                : RegionMap.decode(stored.getAtlas().toByteArray()))
        .withPlans(
            Stream.concat(
                base.plans().stream()
                    .filter(plan -> !stored.getRemovedPlansList().contains(plan.id())),
                stored.getAddedPlansList().stream().map(Plan::of)));
  }

  private static void putSettings(
      Map<String, String> base, Map<String, String> next, StoredConfiguration.Builder stored) {
    base.keySet().stream()
        .filter(name -> !next.containsKey(name))
        .sorted()
        .forEach(stored::addRemovedSettings);
    // A node whose folder release 0.6.0 wrote has a first configuration without the format.
    next.entrySet().stream()
        .filter(
            setting ->
                setting.getKey().equals(FormatSetting.NAME)
                    || !setting.getValue().equals(base.get(setting.getKey())))
        .sorted(Map.Entry.comparingByKey())
        .forEach(setting -> stored.putChangedSettings(setting.getKey(), setting.getValue()));
  }

  private static void putAudit(
      List<AuditEntry> base, List<AuditEntry> next, StoredConfiguration.Builder stored) {
    int kept = 0;
    while (kept < Math.min(base.size(), next.size()) && base.get(kept).equals(next.get(kept))) {
      kept++;
    }
    stored.setKeptEntries(kept);
    next.subList(kept, next.size()).forEach(entry -> stored.addAddedEntries(entry.toStored()));
  }

  private static ByteString written(Consumer<ByteWriter> writer) {
    ByteWriter out = new ByteWriter();
    writer.accept(out);
    return ByteString.copyFrom(out.array(), 0, out.size());
  }

  private static ByteReader reader(ByteString bytes) {
    return new ByteReader(bytes.toByteArray());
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

  static Placement readPlacement(Placement base, ByteReader in) {
    Placement read = Placement.read(in);
    return read.withPlaces(
        IntStream.range(0, in.count())
            .mapToObj(rule -> Deltas.readList(shardsOf(base, rule), in, ByteReader::index))
            .toList());
  }

  private static List<Integer> shardsOf(Placement placement, int rule) {
    return rule < placement.shardOfPlace().size() ? placement.shardOfPlace().get(rule) : List.of();
  }
}
