package jigsaw.node.http.reads;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import jigsaw.api.region.RegionMap;
import jigsaw.core.scope.Territory;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Background;
import jigsaw.node.http.request.ConfirmedAnswers;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.KnownRegions;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Reply;
import jigsaw.regions.reads.KnownSlice;
import jigsaw.wire.keys.KeyRing;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a client needs to read a regional cluster: the region map, and each region's own numbering.
 */
public record RegionEndpoints(Gateway gateway, ConfirmedAnswers confirmed) {
  /** A region that is slower is given as it was last known, so that no command waits for it. */
  private static final long LOOK_MS = 300;

  public void regions(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, Gateway.REGION, "place");
    ReaderScope whole = gateway.scope(parameters);
    gateway.requirePlace(whole, parameters);
    ReaderScope scope = gateway.toPlace(whole, parameters.text("place"));
    KnownRegions known = gateway.known();
    Background.inBackground(() -> known.lookAt(scope.regions()))
        .completeOnTimeout(List.of(), LOOK_MS, TimeUnit.MILLISECONDS)
        .join();
    ObjectNode document =
        Json.MAPPER
            .createObjectNode()
            .put("atlas", new RegionMap(known.regionMap().regions(), Territory.NONE).encode());
    ArrayNode rows = document.putArray("regions");
    known.regionMap().names().stream()
        .filter(scope.regions()::contains)
        .forEach(
            region ->
                rows.addObject()
                    .put("region", region)
                    .put("history", known.version(region).getHistory())
                    .put("version", known.version(region).getVersion()));
    reply.document(document);
  }

  public void slice(Context request, Reply reply) throws IOException {
    KnownRegions known = gateway.known();
    Parameters parameters = new Parameters(request, "of", "confirm", Gateway.REGION);
    String region = parameters.parse("of", name -> name, known.own());
    if (!region.equals(known.own()) && known.regionMap().region(region).isEmpty()) {
      throw ApiException.notFound(Spelling.unknown("region", region, known.regionMap().names()));
    }
    boolean isConfirmed =
        parameters.flag("confirm").orElse(false)
            && reply.awaitDocument(
                region.equals(known.own())
                    ? confirmed.tryBriefly()
                    : Background.inBackground(() -> known.shelf().look(region)));
    long history = known.version(region).getHistory();
    Optional<KnownSlice> whole =
        isConfirmed && !region.equals(known.own())
            ? reply.awaitDocument(Background.inBackground(() -> known.shelf().whole(region)))
            : Optional.empty();
    Mission slice = whole.orElseGet(() -> known.slice(region)).mission();
    Mission mission =
        gateway.missionFor(parameters.caller(), gateway.scope(parameters).named(), slice);
    KeyRing keys = whole.map(KnownSlice::keys).orElseGet(() -> known.keys(region));
    boolean isWhole = whole.isPresent() || region.equals(known.own());
    if (known.version(region).getHistory() != history || known.version(region).getVersion() == 0) {
      throw ApiException.unavailable("it does not know the mission of " + region + " yet");
    }
    reply.document(
        Json.MAPPER
            .createObjectNode()
            .put("history", history)
            .put("confirmed", isConfirmed && isWhole)
            .put("whole", isWhole)
            .put("keys", Gateway.keysFor(mission, slice, keys).encode())
            .put("mission", MissionCodec.encode(mission)));
  }
}
