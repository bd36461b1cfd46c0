package jigsaw.node.http.duties;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.node.http.request.Background;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentAcknowledgements;
import jigsaw.operator.incident.IncidentTracker;
import jigsaw.operator.incident.NamedHomes;
import jigsaw.regions.merge.RegionPart;
import jigsaw.regions.merge.TwinIncidents;
import jigsaw.regions.reads.KnownSlice;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds other regions' incidents about the same matters, for {@link TwinIncidents}. */
public final class TwinFinder {
  /** In an answer, for each incident: the region's own about the same matter, or null. */
  static final String TWINS = "twins";

  /** And the end of the latest Clear at its place. */
  static final String CLEARED_TO = "cleared_to_ms";

  private final Gateway gateway;
  private final IncidentTracker tracker;

  TwinFinder(Gateway gateway, IncidentTracker tracker) {
    this.gateway = gateway;
    this.tracker = tracker;
    gateway.define(TWINS, this::part);
  }

  /** The incident as readers get it. On a regional cluster it says whose book it is in. */
  public static ObjectNode describe(
      Incident incident, IncidentAcknowledgements notes, String region) {
    return region.isEmpty()
        ? notes.describe(incident)
        : notes.describe(incident).put("kept_by", region);
  }

  public static void addBorrowed(
      ObjectNode part,
      KnownSlice slice,
      List<Incident> incidents,
      IncidentAcknowledgements notes,
      Predicate<Incident> wanted) {
    NamedHomes homes = slice.get(NamedHomes.class, NamedHomes::new);
    part.putArray(TwinIncidents.BORROWED)
        .addAll(
            incidents.stream()
                .filter(homes::isBorrowed)
                .map(
                    one ->
                        describe(one, notes, slice.mission().homes().own())
                            .put("home", homes.of(one))
                            .put("wanted", wanted.test(one)))
                .toList());
  }

  public TwinIncidents among(ReaderScope scope, List<RegionPart> parts) {
    return new TwinIncidents(
        parts,
        (home, borrowed) ->
            ask(home, scope, borrowed)
                .thenApply(answer -> answer.path(TWINS).valueStream().toList()));
  }

  CompletableFuture<ObjectNode> ask(String region, ReaderScope scope, List<ObjectNode> incidents) {
    ArrayNode asked = Json.MAPPER.createArrayNode();
    incidents.forEach(
        one ->
            asked.addObject().setAll(one).retain("kind", "rule", "place", "squad", "from", "to"));
    return Background.inBackground(
        () -> gateway.partOf(region, scope, TWINS, new Parameters(Map.of("of", asked.toString()))));
  }

  private ObjectNode part(Viewpoint view, Parameters parameters) {
    Map<List<String>, List<Incident>> bySubject =
        tracker.incidents().stream()
            .filter(one -> !one.isMerged())
            .collect(
                Collectors.groupingBy(
                    one -> List.of(Json.word(one.kind()), one.rule(), one.place())));
    ObjectNode part = Json.MAPPER.createObjectNode();
    ArrayNode twins = part.putArray(TWINS);
    for (JsonNode other : Json.MAPPER.readTree(parameters.text("of"))) {
      long fromMs = Times.parse(other.path("from").asString());
      long toMs = Times.parse(other.path("to").asString());
      List<String> subject =
          List.of(
              other.path("kind").asString(),
              other.path("rule").asString(""),
              other.path(other.has("squad") ? "squad" : "place").asString());
      part.withArrayProperty(CLEARED_TO).add(tracker.clearedToMs(subject.get(1), subject.get(2)));
      twins.add(
          bySubject.getOrDefault(subject, List.of()).stream()
              .filter(one -> one.fromMs() < toMs && fromMs < one.toMs())
              .max(Comparator.comparingLong(Incident::toMs))
              .map(one -> describe(one, tracker.acknowledgements(), view.region()))
              .orElse(null));
    }
    return part;
  }
}
