package jigsaw.node.http.status;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import jigsaw.api.feed.Selector;
import jigsaw.node.http.reads.Paging;
import jigsaw.node.http.reads.RegionPages;
import jigsaw.node.http.request.Background;
import jigsaw.node.http.request.ConfirmedAnswers;
import jigsaw.node.http.request.FeedHead;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.operator.explain.FleetPicture;
import jigsaw.operator.explain.MissionMap;
import jigsaw.regions.merge.RegionPart;
import jigsaw.regions.reads.KnownSlice;
import jigsaw.shard.answer.Situation;
import tools.jackson.databind.node.ObjectNode;

/** The mission's ground, and where its fleet is. */
public final class MapEndpoints {
  private static final String SITUATION = "situation";

  private final Gateway gateway;
  private final ConfirmedAnswers confirmed;
  private final LongSupplier clockMs;
  private final Map<ReaderScope.Outlook, Batched<ObjectNode>> situations =
      new ConcurrentHashMap<>();

  public MapEndpoints(Gateway gateway, ConfirmedAnswers confirmed, LongSupplier clockMs) {
    this.gateway = gateway;
    this.confirmed = confirmed;
    this.clockMs = clockMs;
    gateway.define(
        SITUATION,
        (view, parameters) -> {
          ObjectNode all =
              view.away()
                  ? situationOf(view)
                  : situations
                      .computeIfAbsent(view.outlook(), _ -> new Batched<>(() -> situationOf(view)))
                      .get()
                      .join();
          return RegionPages.ofRegion(view, parameters)
              .put(
                  all.path("agents").valueStream().toList(),
                  row -> row,
                  "agents",
                  all.objectNode().setAll(all));
        });
  }

  /** It is made from this node's copies of the regions' slices, so only changes cross borders. */
  public void map(Context request, Reply reply) throws IOException {
    Parameters parameters =
        new Parameters(request, ConfirmedAnswers.UNCONFIRMED, Gateway.REGION, "offset", "limit");
    Paging paging = Paging.of(parameters, Paging.LARGEST);
    answer(parameters, reply, map -> map.page(paging.offset(), paging.limit()));
  }

  public void permits(Context request, Reply reply) throws IOException {
    answer(
        new Parameters(request, ConfirmedAnswers.UNCONFIRMED, Gateway.REGION),
        reply,
        map -> map.permits(clockMs.getAsLong()));
  }

  private void answer(Parameters parameters, Reply reply, Function<MissionMap, ObjectNode> part)
      throws IOException {
    ReaderScope scope = gateway.scope(parameters);
    CompletableFuture<List<String>> looking =
        Background.inBackground(() -> gateway.known().lookAt(scope.regions()));
    boolean isConfirmed = confirmed.check(parameters);
    List<String> away = reply.awaitDocument(looking);
    MissionMap map =
        new MissionMap(
            scope.regions().stream()
                .sorted()
                .map(region -> gateway.viewpoint(region, scope.outlookOf(region)))
                .map(
                    view ->
                        new MissionMap.Sheet(
                            new Selector(view.mission(), view.slice().placement()), view))
                .toList());
    ObjectNode page = part.apply(map);
    if (scope.isRegional()) {
      away.forEach(page.putArray(RegionPart.UNAVAILABLE_REGIONS)::add);
    }
    reply.document(page.put("confirmed", isConfirmed && away.isEmpty()));
  }

  public void situation(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, Gateway.REGION, "offset", "limit");
    Paging paging = Paging.of(parameters, Paging.LARGEST);
    ReaderScope scope = gateway.scope(parameters);
    RegionPages pages =
        new RegionPages(gateway, SITUATION, part -> List.of(part.path("total").asLong()));
    List<RegionPart> parts =
        reply.awaitDocument(Background.inBackground(() -> pages.parts(scope, parameters, paging)));
    reply.document(
        scope.isRegional()
            ? RegionPart.joinPage(parts, paging.offset(), paging.limit())
                .put("version", gateway.known().versionOf(scope))
            : parts.getFirst().document());
  }

  private ObjectNode situationOf(Viewpoint view) {
    Situation found = view.queries().situation().join();
    KnownSlice slice = view.slice();
    if (!view.away()) {
      FeedHead.requireAny(found.unavailableShards(), view.queries().start().positions().size());
    }
    Situation own =
        new Situation(
            found.agents().stream().filter(agent -> view.holdsAgent(agent.agent())).toList(),
            WarningsEndpoint.seenBy(view, found));
    return FeedHead.marking(
        FleetPicture.situation(slice.mission(), own, clockMs.getAsLong()),
        found.unavailableShards());
  }
}
