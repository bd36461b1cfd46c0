package jigsaw.control.placement;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.text.Unicode;
import jigsaw.schema.view.SliceVersion;
import jigsaw.schema.view.StoredSlice;

/** A region's slice as other regions' nodes keep it. */
public final class ShelvedSlices {
  /** It lies beside a node's data, which is backed up and mirrored. */
  public static final String FOLDER = "other-regions";

  /** The ending of a file that holds a gzipped {@link StoredSlice}. */
  public static final String SLICE = ".slice";

  private ShelvedSlices() {}

  /** A region's name need not be a file's. */
  public static String fileOf(String region, String ending) {
    return UUID.nameUUIDFromBytes(region.getBytes(StandardCharsets.UTF_8)) + ending;
  }

  public static StoredSlice encode(Configuration own, boolean whole) {
    Mission mission = own.mission();
    Stream<String> names =
        Stream.of(
                mission.agents().stream().map(AgentSpec::name),
                mission.rules().stream()
                    .flatMap(rule -> rule.places().stream())
                    .map(PlaceSpec::name),
                IntStream.range(0, mission.agents().size())
                    .filter(agent -> !mission.isGuest(agent))
                    .mapToObj(agent -> ownAgentIn(mission.agents().get(agent).region()))
                    .distinct())
            .flatMap(some -> some);
    Mission told = whole ? mission : mission.withHomes(mission.homes().withFarSites(List.of()));
    ByteWriter placement = new ByteWriter();
    own.placement().write(placement);
    return StoredSlice.newBuilder()
        .setVersion(versionOf(own))
        .addAllSplitOff(own.regionMap().splitOffFrom(own.region()))
        .setKeys(ByteString.copyFrom(own.keys().encode()))
        .setMission(ByteString.copyFrom(MissionCodec.encode(told)))
        .addAllNames(names.map(ShelvedSlices::hashOf).sorted().toList())
        .setPlacement(ByteString.copyFrom(placement.toBytes()))
        .build();
  }

  public static SliceVersion versionOf(Configuration own) {
    return SliceVersion.newBuilder()
        .setHistory(Restores.history(own))
        .setVersion(own.mission().version())
        .setKeys(
            own.keys().changed().values().stream()
                .flatMap(List::stream)
                .mapToInt(key -> key.isRevoked() ? 2 : 1)
                .sum())
        .build();
  }

  /** Among a slice's names if it is the home of an agent in that region of the roster. */
  public static String ownAgentIn(String region) {
    return "agent in " + region;
  }

  public static int hashOf(String name) {
    return Unicode.composed(name).hashCode();
  }
}
