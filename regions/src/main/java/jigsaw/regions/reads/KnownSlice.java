package jigsaw.regions.reads;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.Names;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.KeyRing;

/** One version of a region's mission, and what readers work out from it. Thread-safe. */
public final class KnownSlice {
  private final Mission mission;
  private final Placement placement;
  private final KeyRing keys;
  private final Map<String, KnownSlice> others = new ConcurrentHashMap<>();
  private final Map<Class<?>, Object> derived = new ConcurrentHashMap<>();

  /** Only the placement's shards of places count, since its nodes change with no new version. */
  public KnownSlice(Mission mission, Placement placement, KeyRing keys) {
    this.keys = keys;
    this.mission = mission;
    this.placement = placement;
  }

  public Mission mission() {
    return mission;
  }

  public Placement placement() {
    return placement;
  }

  public KeyRing keys() {
    return keys;
  }

  public VerdictJson json() {
    return get(VerdictJson.class, VerdictJson::new);
  }

  public Names names() {
    return get(Names.class, Names::new);
  }

  /** The same agents and places, as another region would hold them. */
  public KnownSlice as(String region) {
    return others.computeIfAbsent(
        region,
        _ -> {
          Map<String, String> ofSquad = new HashMap<>();
          IntStream.range(0, mission.agents().size())
              .forEach(agent -> ofSquad.put(mission.homeSquad(agent), mission.homeOfAgent(agent)));
          return new KnownSlice(
              mission.withHomes(
                  new Homes(
                      region,
                      mission.homes().ofRegion(),
                      ofSquad,
                      List.of(),
                      List.of(),
                      true,
                      List.of())),
              placement,
              keys);
        });
  }

  /** The one value of that type, which is made when it is first wanted. */
  public <T> T get(Class<T> type, Function<Mission, T> derive) {
    return type.cast(derived.computeIfAbsent(type, _ -> derive.apply(mission)));
  }
}
