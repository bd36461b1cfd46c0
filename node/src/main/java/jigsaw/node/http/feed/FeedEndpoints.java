package jigsaw.node.http.feed;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;
import jigsaw.api.feed.Feed;
import jigsaw.client.ClusterClient;
import jigsaw.core.bytes.MalformedException;
import jigsaw.files.text.Durations;
import jigsaw.files.text.Json;
import jigsaw.net.ResourceGuard;
import jigsaw.net.TimeSlices;
import jigsaw.node.http.reads.VerdictEndpoint;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.FeedHead;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.operator.incident.IncidentTracker;
import jigsaw.regions.merge.RegionPart;
import jigsaw.regions.reads.FarFeed;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.wire.Cursor;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The live feed, and the cursors at its two ends. */
public final class FeedEndpoints {
  /** A feed lapses once its reader has stayed away for a second. */
  private static final long LONGEST_PAUSE_MS = 500;

  private static final String FEED = "feed";
  private static final String CURSOR = "cursor";

  /** A place in the feed, with the shards of each region for which it is only the last known. */
  private record Head(Cursor cursor, List<RegionPart> parts) {}

  private final Gateway gateway;
  private final MissionQueries queries;
  private final VerdictEndpoint verdicts;
  private final IncidentTracker tracker;
  private final LongSupplier clockMs;

  public FeedEndpoints(
      Gateway gateway,
      VerdictEndpoint verdicts,
      MissionQueries queries,
      IncidentTracker tracker,
      LongSupplier clockMs) {
    this.verdicts = verdicts;
    this.gateway = gateway;
    this.tracker = tracker;
    this.clockMs = clockMs;
    this.queries = queries;

    gateway.define(CURSOR, (view, _) -> headOf(view));
    gateway.defineLong(
        FEED, (_, parameters) -> FarFeed.pieces(ownFeed(Cursor.parse(parameters.text(CURSOR)))));
  }

  public void cursor(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, "at", Gateway.REGION);
    ReaderScope scope = gateway.scope(parameters);
    Head head =
        switch (parameters.text("at")) {
          case "start" -> new Head(start(scope), List.of());
          case "now", "" -> now(scope);
          default ->
              throw ApiException.badRequest(
                  "at: '" + parameters.text("at") + "' is neither start nor now");
        };
    ObjectNode document =
        scope.isRegional()
            ? RegionPart.join(head.parts)
            : head.parts.isEmpty()
                ? FeedHead.marking(Json.MAPPER.createObjectNode(), List.of())
                : head.parts.getFirst().document();
    reply.document(document.put(CURSOR, head.cursor.text()));
  }

  /** Streams until the reader goes or its token is replaced. */
  public void feed(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, CURSOR, "format", "pause", Gateway.REGION);
    long pauseMs = parameters.parse("pause", Durations::parse, 0L);
    if (pauseMs > LONGEST_PAUSE_MS) {
      throw ApiException.badRequest("pause: it can be 500ms at most");
    }
    FeedStream.Format format =
        parameters.parse(
            "format",
            word -> Json.constant(FeedStream.Format.values(), word, "format"),
            FeedStream.Format.JSON);
    ReaderScope scope = gateway.scope(parameters);
    Head after =
        parameters.text(CURSOR).isEmpty() ? now(scope) : given(parameters.text(CURSOR), scope);

    FeedStream stream =
        new FeedStream(
            reply,
            parameters.caller(),
            format,
            after.cursor,
            new SpannedProofs(after.cursor, scope, verdicts),
            splits(),
            clockMs,
            () -> gateway.scope(parameters),
            (region, cursor) -> lane(region, cursor, scope, after));
    onPlatformThread(() -> stream.run(pauseMs));
  }

  /**
   * Virtual threads are never preempted, so on one of them a Violation could wait behind other
   * requests' long answers. It runs on the caller's only if the system allows no more threads.
   */
  private static void onPlatformThread(Callable<?> stream) throws IOException {
    FutureTask<?> task = new FutureTask<>(stream);
    Runnable promptly =
        () -> {
          TimeSlices.shorten();
          task.run();
        };
    ResourceGuard.start(
        Thread.ofPlatform().daemon().name("feed").unstarted(promptly), _ -> task.run());
    try {
      task.get();
    } catch (InterruptedException e) {
      task.cancel(true);
      Thread.currentThread().interrupt();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException readerHasGone) {
        throw readerHasGone;
      }
      throw ApiException.of(Objects.requireNonNullElse(e.getCause(), e));
    }
  }

  private FeedStream.Lane lane(String region, Cursor cursor, ReaderScope scope, Head head) {
    Cursor after = cursor.of(region).orElse(Cursor.startOfRegions(cursor.clusterId()));
    Viewpoint view = gateway.viewpoint(region, scope.outlookOf(region));
    OwedEndings endings = new OwedEndings(view, head.parts.isEmpty());
    Optional<RegionPart> told =
        head.parts.stream().filter(part -> part.region().equals(region)).findFirst();
    if (!view.away()) {
      List<Integer> unavailable =
          told.map(
                  part ->
                      part.document()
                          .path(ClusterClient.UNAVAILABLE_SHARDS)
                          .valueStream()
                          .map(JsonNode::asInt)
                          .toList())
              .orElseGet(tracker::unheardShards);
      return new FeedStream.Lane(view, endings, ownFeed(after), view::slice, unavailable, () -> {});
    }
    FarFeed far =
        new FarFeed(
            region,
            gateway.known().shelf(),
            view.slice(),
            after,
            told.filter(RegionPart::away).isPresent(),
            from -> gateway.open(region, scope, FEED, new Parameters(Map.of(CURSOR, from.text()))));
    return new FeedStream.Lane(view, endings, far, far::slice, far.unavailableShards(), far::close);
  }

  /** From a cursor with no positions, the first page is empty and gives those of the start. */
  private Feed ownFeed(Cursor after) {
    try {
      Feed feed = queries.feed(after.isRegional() ? queries.start() : after);
      if (!after.isRegional()) {
        return feed;
      }
      Iterator<Feed.Page> first =
          List.of(new Feed.Page(List.of(), queries.start(), List.of())).iterator();
      return () -> first.hasNext() ? CompletableFuture.completedFuture(first.next()) : feed.next();
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
  }

  private Cursor start(ReaderScope scope) {
    return scope.isRegional()
        ? Cursor.startOfRegions(queries.start().clusterId())
        : queries.start();
  }

  private Head given(String text, ReaderScope scope) {
    Cursor cursor;
    try {
      cursor = Cursor.parse(text);
    } catch (MalformedException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
    if (cursor.clusterId() != queries.start().clusterId()
        || (cursor.isRegional() && !scope.isRegional())) {
      throw ApiException.badRequest("the cursor " + text + " is from another cluster");
    }
    return new Head(scope.isRegional() ? splits().continuing(cursor) : cursor, List.of());
  }

  private SplitFeeds splits() {
    return new SplitFeeds(gateway.known().regionMap());
  }

  private Head now(ReaderScope scope) {
    List<RegionPart> parts =
        Reply.awaitSilently(gateway.ask(scope, CURSOR, new Parameters(Map.of())));
    Cursor cursor = start(scope);
    for (RegionPart part : parts) {
      if (part.document().has(CURSOR)) {
        cursor = cursor.with(part.region(), Cursor.parse(part.document().path(CURSOR).asString()));
      }
    }
    return new Head(cursor, parts);
  }

  private ObjectNode headOf(Viewpoint view) {
    List<MissionStatus.Shard> shards = view.queries().shards().join();
    ObjectNode part = Json.MAPPER.createObjectNode();
    if (view.away()) {
      gateway
          .known()
          .shelf()
          .lastHead(view.region())
          .ifPresent(last -> part.put(CURSOR, last.text()));
      return FeedHead.marking(part, shards.stream().map(MissionStatus.Shard::shard).toList());
    }
    FeedHead head = FeedHead.of(shards, tracker.cursor());
    return FeedHead.marking(part.put(CURSOR, head.cursor().text()), head.unavailableShards());
  }
}
