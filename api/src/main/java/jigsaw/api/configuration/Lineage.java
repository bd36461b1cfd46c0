package jigsaw.api.configuration;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Function;
import jigsaw.api.proto.RegionMessages;
import jigsaw.api.region.RegionMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.MissionCodec;
import jigsaw.host.Disk;
import jigsaw.schema.mirror.StoredLineage;

/** The configuration that a region was made with, and a later one: all that a node starts from. */
public record Lineage(Configuration first, Configuration latest) {

  /** Makes the latest the node's own copy. It is durable on return. */
  public void storeIn(Function<String, Disk> folders) {
    new ConfigurationFile(folders.apply(ControlSettings.GROUP_NAME), first).store(latest);
  }

  public byte[] encode() {
    return StoredLineage.newBuilder()
        .setMission(ByteString.copyFrom(MissionCodec.encode(first.mission())))
        .setPlacement(ByteString.copyFrom(FirstPlacement.of(first).encode()))
        .setAtlas(ByteString.copyFrom(first.regionMap().encode()))
        .setLaterDelta(ByteString.copyFrom(ConfigurationDelta.between(first, latest)))
        .build()
        .toByteArray();
  }

  public static Lineage decode(byte[] bytes) {
    StoredLineage stored = RegionMessages.parse(StoredLineage.parser(), bytes);
    Configuration first =
        FirstPlacement.decode(stored.getPlacement().toByteArray())
            .configuration(MissionCodec.decode(stored.getMission().toByteArray()))
            .withRegionMap(RegionMap.decode(stored.getAtlas().toByteArray()));
    return new Lineage(
        first,
        ConfigurationDelta.read(
                List.of(first), new ByteReader(stored.getLaterDelta().toByteArray()))
            .orElseThrow(
                () -> new MalformedException("a configuration does not follow its first")));
  }
}
