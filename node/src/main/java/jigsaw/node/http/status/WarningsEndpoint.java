package jigsaw.node.http.status;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import jigsaw.core.spec.Mission;
import jigsaw.decide.settle.Warning;
import jigsaw.files.text.Json;
import jigsaw.node.http.request.FeedHead;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.operator.explain.NearPlaces;
import jigsaw.regions.merge.RegionPart;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.answer.Situation;
import tools.jackson.databind.node.ObjectNode;

/** Lists the places that are near their limit. Each region answers for its own. */
public final class WarningsEndpoint {
  private static final String WARNINGS = "warnings";

  private final Gateway gateway;
  private final Batched<Situation> own;

  public WarningsEndpoint(Gateway gateway, MissionQueries queries) {
    this.gateway = gateway;
    own = new Batched<>(() -> queries.warnings().join());
    gateway.define(WARNINGS, (view, _) -> partOf(view));
  }

  public void warnings(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, Gateway.REGION);
    reply.document(
        reply.awaitDocument(
            gateway.merged(gateway.scope(parameters), WARNINGS, parameters, RegionPart::join)));
  }

  /** Another region's place is left to that region, which alone knows all its pieces. */
  static List<Warning> seenBy(Viewpoint view, Situation found) {
    return found.warningsAt(view).warnings().stream()
        .filter(at -> !view.mission().isForeign(at.rule(), at.place()))
        .toList();
  }

  private ObjectNode partOf(Viewpoint view) {
    Situation found = (view.away() ? view.queries().warnings() : own.get()).join();
    if (!view.away()) {
      FeedHead.requireAny(found.unavailableShards(), view.queries().start().positions().size());
    }
    Mission mission = view.mission();
    ObjectNode document = Json.MAPPER.createObjectNode();
    document
        .putArray(WARNINGS)
        .addAll(seenBy(view, found).stream().map(at -> NearPlaces.toJson(mission, at)).toList());
    return FeedHead.marking(document, found.unavailableShards());
  }
}
