package jigsaw.node.http.reads;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import jigsaw.client.ClusterClient;
import jigsaw.core.rule.Rulebook;
import jigsaw.files.text.Json;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Background;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.KnownRegions;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Rights;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.operator.reconstruction.FurtherPieces;
import jigsaw.operator.reconstruction.IncidentScene;
import jigsaw.operator.reconstruction.NearbyTracks;
import jigsaw.operator.reconstruction.Reconstruction;
import jigsaw.operator.reconstruction.Surroundings;
import jigsaw.regions.merge.RegionPart;
import jigsaw.regions.reads.KnownSlice;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * An incident as it happened, for the console's playback and for a GIS. The region that keeps the
 * incident sets the scene, and then each region that the reader may see adds its agents' tracks.
 */
public final class ReconstructionEndpoint {
  private static final String SCENE = "scene";
  private static final String TRACKS = "tracks";

  private final Gateway gateway;
  private final IncidentEndpoints incidents;
  private final NodeServices services;
  private final Supplier<ClusterClient> cluster;
  private final int self;
  private final SpareTime spareTime = new SpareTime();

  public ReconstructionEndpoint(
      Gateway gateway,
      IncidentEndpoints incidents,
      NodeServices services,
      Supplier<ClusterClient> cluster,
      int self) {
    this.gateway = gateway;
    this.incidents = incidents;
    this.services = services;
    this.cluster = cluster;
    this.self = self;
    gateway.define(SCENE, this::scene);
    gateway.define(TRACKS, this::tracks);
  }

  public void reconstruction(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, "incident", "from", Gateway.REGION);
    if (parameters.text("incident").isEmpty()) {
      throw ApiException.badRequest("the parameter 'incident' is needed");
    }
    KnownRegions known = gateway.known();
    ReaderScope scope = gateway.scope(parameters);
    long fromMs = gateway.selections(known.slice(known.own())).time(parameters, "from", -1);
    if (fromMs > services.clock().nowMs()) {
      throw ApiException.badRequest("from: that time has not come yet");
    }
    JsonNode incident = incidents.one(scope, parameters.text("incident"));
    Parameters question = new Parameters(Map.of("of", incident.toString())).with("from", fromMs);
    String keeper = incident.path("kept_by").asString("");
    ObjectNode scene =
        reply.awaitDocument(
            Background.inBackground(() -> gateway.partOf(keeper, scope, SCENE, question)));

    if (scope.named().isEmpty()) {
      // This refuses a name that two regions have given out.
      scene
          .path(IncidentScene.SURROUNDINGS)
          .path("named")
          .forEach(agent -> known.ofOneAgent(scope, agent.asString()));
    }
    List<String> homes =
        scene.path(IncidentScene.HOMES).valueStream().map(JsonNode::asString).toList();
    Parameters around =
        new Parameters(Map.of("of", scene.path(IncidentScene.SURROUNDINGS).toString()))
            .with(IncidentScene.FURTHER, scene.path(IncidentScene.FURTHER));
    Reconstruction whole = new Reconstruction(incident, scene);
    whole.narrowTo(scope.named());
    for (RegionPart part :
        reply.awaitDocument(
            gateway.ask(scope.atHome().narrowed(homes::contains), TRACKS, around))) {
      if (part.away()) {
        whole.lackRegion(part.region());
      }
      whole.addTracks(
          part.document(),
          agent ->
              Rights.hasAgent(parameters.caller(), agent, known)
                  && !isNamesake(agent, part.region(), keeper));
    }
    reply.document(whole.toGeoJson());
  }

  /** Whether that name means one agent in this region, and another where the incident is kept. */
  private boolean isNamesake(String agent, String region, String keeper) {
    Optional<String> here = gateway.known().homesAbout(region, agent).ofAgent(agent);
    Optional<String> there = gateway.known().homesAbout(keeper, agent).ofAgent(agent);
    return here.isPresent()
        && there.isPresent()
        && !here.equals(there)
        && gateway.known().ownersOfAgent(agent).size() > 1;
  }

  private ObjectNode scene(Viewpoint view, Parameters parameters) {
    KnownSlice slice = view.slice();
    IncidentScene.Sources sources =
        new IncidentScene.Sources(
            slice.get(Rulebook.class, Rulebook::new),
            slice.names(),
            slice.placement(),
            view.queries(),
            cluster.get(),
            view,
            gateway.known().lookAt(gateway.known().neighbours()));
    JsonNode incident = Json.MAPPER.readTree(parameters.text("of"));
    long fromMs = Long.parseLong(parameters.text("from"));
    return spareTime.run(
        hasTime ->
            new IncidentScene(sources, incident, services.clock().nowMs(), hasTime)
                .read(fromMs < 0 ? OptionalLong.empty() : OptionalLong.of(fromMs)));
  }

  private ObjectNode tracks(Viewpoint view, Parameters parameters) {
    if (view.away()) {
      return Json.MAPPER.createObjectNode();
    }
    Surroundings around = Json.MAPPER.readValue(parameters.text("of"), Surroundings.class);
    FurtherPieces pieces =
        new FurtherPieces(
            view.slice().get(Rulebook.class, Rulebook::new),
            Json.MAPPER.readTree(parameters.text(IncidentScene.FURTHER)));
    return spareTime.run(
        hasTime -> {
          NearbyTracks nearby =
              new NearbyTracks(view.mission(), around, view.queries().situation().join(), pieces);
          return nearby
              .read(view, new LogPeriods(services, cluster.get(), self), hasTime)
              .set(Reconstruction.JAMS, nearby.readJams(view, view.queries(), hasTime));
        });
  }
}
