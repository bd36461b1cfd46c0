package jigsaw.operator.reconstruction;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.core.log.RangeSet;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Joins an incident's scene and the regions' tracks into one FeatureCollection of bounded size. */
public final class Reconstruction {
  /** In a region's tracks: what {@link NearbyTracks#readJams} gave. */
  public static final String JAMS = "jams";

  static final String NO_ROOM = "There is no room for the tracks of these agents";
  static final String NO_ROOM_FOR_PIECES = "There is no room for further pieces of these agents";

  /** Of verdicts, of jams and of doubts. */
  private static final int MOST_OF_A_KIND = 1000;

  private static final int MOST_STRETCHES = 5000;

  private record Entry(ObjectNode feature, TimedFeatures.Kind kind, long fromMs, long toMs) {
    static Entry of(JsonNode feature) {
      JsonNode said = feature.path(TimedFeatures.PROPERTIES);
      return new Entry(
          (ObjectNode) feature,
          Json.constant(TimedFeatures.Kind.values(), said.path("feature").asString(), "feature"),
          Times.parse(said.path("from").asString()),
          Times.parse(said.path("to").asString()));
    }

    JsonNode get(String property) {
      return feature.path(TimedFeatures.PROPERTIES).path(property);
    }

    boolean isJam() {
      return kind == TimedFeatures.Kind.JAM;
    }

    /** The one jam of which this and a later account both tell. It changes this one's feature. */
    Entry joinedWith(Entry later) {
      ObjectNode said = (ObjectNode) feature.path(TimedFeatures.PROPERTIES);
      said.put("to", Times.format(Math.max(toMs, later.toMs)))
          .put("ended", get("ended").asBoolean() && later.get("ended").asBoolean())
          .put("blocked", get("blocked").asBoolean() || later.get("blocked").asBoolean());
      return of(feature);
    }

    String agent() {
      return get("agent").asString("");
    }
  }

  private final JsonNode incident;
  private final JsonNode scene;
  private final TimedFeatures whole = new TimedFeatures();

  /** By agent, its stretches in order of time, and the doubts that its log shows. */
  private final Map<String, List<Entry>> logged = new LinkedHashMap<>();

  private final List<Entry> furtherPieces = new ArrayList<>();

  /** Several shards may each tell of one jam. */
  private final List<Entry> jams = new ArrayList<>();

  /** The scene is what {@link IncidentScene} gave for that incident. */
  public Reconstruction(JsonNode incident, JsonNode scene) {
    this.incident = incident;
    this.scene = scene;
    addOmissionsOf(scene);
    entriesOf(scene).filter(Entry::isJam).forEach(jams::add);
  }

  /** Takes what {@link NearbyTracks} gave, of the agents that the reader may see. */
  public void addTracks(JsonNode part, Predicate<String> maySee) {
    addOmissionsOf(part);
    addOmissionsOf(part.path(JAMS));
    entriesOf(part.path(JAMS)).filter(one -> maySee.test(one.agent())).forEach(jams::add);
    for (Entry entry : entriesOf(part).filter(one -> maySee.test(one.agent())).toList()) {
      if (entry.kind == TimedFeatures.Kind.PIECE) {
        furtherPieces.add(entry);
      } else {
        logged.computeIfAbsent(entry.agent(), _ -> new ArrayList<>()).add(entry);
      }
    }
  }

  public void lackRegion(String region) {
    whole.omit(
        TimedFeatures.Why.UNAVAILABLE,
        "Region " + region + " does not answer, so its agents' tracks are missing");
  }

  /** It is said whether or not another region had agents there, since that too is withheld. */
  public void narrowTo(List<String> regions) {
    whole.omit(TimedFeatures.Why.WITHHELD, "Only these regions' agents have tracks here", regions);
  }

  /** Call it once. */
  public ObjectNode toGeoJson() {
    dropFurthestTracks();
    List<Entry> all =
        new ArrayList<>(
            Stream.concat(entriesOf(scene).filter(one -> !one.isJam()), joinedJams().stream())
                .filter(this::addsSomething)
                .toList());
    all.stream().filter(entry -> entry.get("cause").isString()).forEach(this::locate);
    logged.values().forEach(all::addAll);
    addFurtherPiecesTo(all);
    all.sort(Comparator.comparingLong(Entry::fromMs));
    for (TimedFeatures.Kind kind : TimedFeatures.Kind.values()) {
      List<Entry> some = all.stream().filter(entry -> entry.kind == kind).toList();
      boolean isBounded = kind == TimedFeatures.Kind.TRACK || kind == TimedFeatures.Kind.PIECE;
      if (!isBounded && some.size() > MOST_OF_A_KIND) {
        whole.omit(
            TimedFeatures.Why.CUT,
            "Only the first %s of %s %ss are given"
                .formatted(MOST_OF_A_KIND, some.size(), Json.word(kind)));
        some = some.subList(0, MOST_OF_A_KIND);
      }
      some.forEach(
          entry -> whole.json().withArrayProperty(TimedFeatures.FEATURES).add(entry.feature));
    }
    Surroundings around =
        Json.MAPPER.treeToValue(scene.path(IncidentScene.SURROUNDINGS), Surroundings.class);
    whole.omit(
        TimedFeatures.Why.UNRECORDED,
        "A jam that holds up no verdict leaves no record, so these agents may have had others",
        logged.keySet().stream().filter(agent -> !staysAtThePlace(agent, around)).toList());
    return Json.MAPPER
        .createObjectNode()
        .put("type", "FeatureCollection")
        .set("incident", incident)
        .put("from", Times.format(around.fromMs()))
        .put("to", Times.format(around.toMs()))
        .set("whole", scene.path("whole"))
        .put("near_m", Surroundings.NEAR_M)
        .put("step_ms", around.stepMs())
        .setAll(whole.json());
  }

  private List<Entry> joinedJams() {
    List<Entry> joined = new ArrayList<>();
    jams.sort(Comparator.comparing(Entry::agent).thenComparingLong(Entry::fromMs));
    for (Entry jam : jams) {
      boolean goesOn =
          !joined.isEmpty()
              && joined.getLast().agent().equals(jam.agent())
              && jam.fromMs < joined.getLast().toMs;
      joined.add(goesOn ? joined.removeLast().joinedWith(jam) : jam);
    }
    return joined;
  }

  /**
   * Whether it is named and never leaves the place, so that any jam of it would have held that up.
   */
  private boolean staysAtThePlace(String agent, Surroundings around) {
    return around.named().contains(agent)
        && logged.getOrDefault(agent, List.of()).stream()
            .filter(entry -> entry.kind == TimedFeatures.Kind.TRACK)
            .map(stretch -> stretch.feature.at("/geometry/coordinates"))
            .flatMap(line -> line.path(0).isArray() ? line.valueStream() : Stream.of(line))
            .allMatch(
                at ->
                    around.distanceM(
                            Degrees.toE7(at.path(1).asDouble()),
                            Degrees.toE7(at.path(0).asDouble()))
                        == 0);
  }

  /** Those that no verdict names get the room that is left, earliest first. */
  private void addFurtherPiecesTo(List<Entry> all) {
    Map<String, RangeSet> named = new HashMap<>();
    scene
        .path(ScenePieces.NAMED)
        .forEachEntry((agent, seqs) -> named.put(agent, FurtherPieces.rangesIn(seqs)));
    furtherPieces.removeIf(
        piece ->
            named.getOrDefault(piece.agent(), new RangeSet()).contains(piece.get("seq").asLong()));
    furtherPieces.sort(Comparator.comparingLong(Entry::fromMs));
    long room =
        ScenePieces.MOST_PIECES
            - all.stream().filter(entry -> entry.kind == TimedFeatures.Kind.PIECE).count();
    furtherPieces.stream().limit(room).forEach(all::add);
    whole.omit(
        TimedFeatures.Why.CUT,
        NO_ROOM_FOR_PIECES,
        furtherPieces.stream().skip(room).map(Entry::agent).distinct().toList());
  }

  private void dropFurthestTracks() {
    List<String> dropped = new ArrayList<>();
    int agents = 0;
    long stretches = 0;
    for (List<Entry> own :
        logged.values().stream().sorted(Comparator.comparingLong(Reconstruction::rank)).toList()) {
      stretches += own.stream().filter(entry -> entry.kind == TimedFeatures.Kind.TRACK).count();
      if (++agents > NearbyTracks.MOST_AGENTS || stretches > MOST_STRETCHES) {
        dropped.add(own.getFirst().agent());
      }
    }
    dropped.forEach(logged::remove);
    whole.omit(TimedFeatures.Why.CUT, NO_ROOM, dropped);
  }

  private static long rank(List<Entry> own) {
    Entry first = own.getFirst();
    return first.get("named").asBoolean(true) ? -1 : first.get("nearest_m").asLong(0);
  }

  /** A log tells a doubt better than a verdict does, and the jams of far agents do not matter. */
  private boolean addsSomething(Entry told) {
    return switch (told.kind) {
      case JAM -> told.get("blocked").asBoolean() || logged.containsKey(told.agent());
      case DOUBT ->
          logged.getOrDefault(told.agent(), List.of()).stream()
              .noneMatch(
                  own ->
                      own.get("cause").equals(told.get("cause"))
                          && own.fromMs <= told.toMs
                          && told.fromMs <= own.toMs);
      default -> true;
    };
  }

  /** Puts a jam or a doubt where its agent's track was as it began, if the track says so. */
  private void locate(Entry told) {
    for (Entry stretch : logged.getOrDefault(told.agent(), List.of())) {
      long before =
          stretch.get("times").valueStream().filter(time -> time.asLong() <= told.fromMs).count();
      if (before > 0) {
        JsonNode line = stretch.feature.at("/geometry/coordinates");
        told.feature
            .putObject("geometry")
            .put("type", "Point")
            .set("coordinates", line.path(0).isArray() ? line.path((int) before - 1) : line);
      }
    }
  }

  private void addOmissionsOf(JsonNode part) {
    ArrayNode omitted = whole.json().withArrayProperty(TimedFeatures.OMITTED);
    for (JsonNode one : part.path(TimedFeatures.OMITTED)) {
      if (omitted.valueStream().noneMatch(one::equals)) {
        omitted.add(one);
      }
    }
  }

  private static Stream<Entry> entriesOf(JsonNode part) {
    return part.path(TimedFeatures.FEATURES).valueStream().map(Entry::of);
  }
}
