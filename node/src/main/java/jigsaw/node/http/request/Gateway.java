package jigsaw.node.http.request;

import com.google.protobuf.ByteString;
import io.javalin.http.HttpStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.feed.Selector;
import jigsaw.control.placement.ShelvedSlices;
import jigsaw.control.region.RegionAwayException;
import jigsaw.core.scope.WithheldMission;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import jigsaw.operator.access.Person;
import jigsaw.operator.incident.IncidentTracker;
import jigsaw.operator.incident.NamedHomes;
import jigsaw.regions.merge.RegionPart;
import jigsaw.regions.reads.AbsentShards;
import jigsaw.regions.reads.FarAnswer;
import jigsaw.regions.reads.FarCalls;
import jigsaw.regions.reads.FarDesk;
import jigsaw.regions.reads.FarRefusalException;
import jigsaw.regions.reads.KnownSlice;
import jigsaw.regions.reads.SliceShelf;
import jigsaw.schema.view.ViewQuestion;
import jigsaw.wire.keys.KeyRing;
import tools.jackson.databind.node.ObjectNode;

/**
 * Puts a reader's question to each region in its scope, side by side, and answers the same
 * questions for other regions' readers. A route has one piece of code for a region's part, which
 * runs here for this region, there for another, and here again for one that is away.
 */
public final class Gateway {
  public static final String REGION = "region";

  /** Works out one region's part of a document. It may block. */
  public interface Part {
    ObjectNode of(Viewpoint view, Parameters parameters);
  }

  /** The same for a long answer. It is not asked to stand in for a region that is away. */
  public interface LongPart {
    FarDesk.Pieces of(Viewpoint view, Parameters parameters);
  }

  private final NodeServices services;
  private final FarCalls calls;
  private final KnownRegions known;
  private final IncidentTracker tracker;
  private final FarDesk desk;
  private final Map<String, Part> parts = new ConcurrentHashMap<>();
  private final Map<String, LongPart> served = new ConcurrentHashMap<>();
  private final Set<String> needingNoShard = ConcurrentHashMap.newKeySet();

  public Gateway(
      NodeServices services, FarCalls calls, KnownRegions known, IncidentTracker tracker) {
    this.services = services;
    this.calls = calls;
    this.known = known;
    this.tracker = tracker;
    Supplier<Configuration> current = services.administration()::current;
    desk = new FarDesk(this::answer, () -> known.version(known.own()));
    defineLong(
        SliceShelf.SLICE,
        (_, _) ->
            () ->
                new FarDesk.Piece(ShelvedSlices.encode(current.get(), false).toByteString(), true));
    defineLong(
        SliceShelf.WHOLE_SLICE,
        (_, _) ->
            () ->
                new FarDesk.Piece(ShelvedSlices.encode(current.get(), true).toByteString(), true));
    defineLong(SliceShelf.HEAD, (_, _) -> () -> whole(tracker.cursor().text()));
    needNoShard(SliceShelf.SLICE, SliceShelf.WHOLE_SLICE, SliceShelf.HEAD);
  }

  public void define(String route, Part part) {
    parts.put(route, part);
    defineLong(route, (view, parameters) -> () -> whole(part.of(view, parameters).toString()));
  }

  public void defineLong(String route, LongPart part) {
    served.put(route, part);
  }

  /** For any other route, a node that hears no shard leaves the answer to one that does. */
  public void needNoShard(String... routes) {
    needingNoShard.addAll(List.of(routes));
  }

  /** Answers other regions, and keeps up with their slices, until the thread is interrupted. */
  public void run() throws InterruptedException {
    calls.serve(desk::answer);
    known.keepUp(desk::sweep);
  }

  public KnownRegions known() {
    return known;
  }

  /** What the request may read of what it asks for. */
  public ReaderScope scope(Parameters parameters) {
    return known
        .scopeOf(Rights.regions(parameters.caller(), parameters.text(REGION), known))
        .of(parameters.caller());
  }

  /** In another region than this node's, it can only tell which records the reader gets. */
  public Viewpoint viewpoint(String region, ReaderScope.Outlook outlook) {
    return region.equals(known.own())
        ? new Viewpoint(region, false, outlook, services.queries(), known::slice, known::homeOf)
        : absent(region, outlook);
  }

  /** Only the regions that are known to judge that place, or to have that agent. Empty is any. */
  public ReaderScope toPlace(ReaderScope scope, String name) {
    return name.isEmpty()
        ? scope
        : scope.narrowed(
            region -> {
              NamedHomes homes = known.homesAbout(region, name);
              boolean owns =
                  homes.ofPlace(name).contains(region)
                      || scope.provers().stream()
                          .anyMatch(
                              prover ->
                                  known
                                      .slice(prover)
                                      .get(NamedHomes.class, NamedHomes::new)
                                      .ofPlace(name)
                                      .contains(region));
              return owns
                  || homes.ofAgent(name).isPresent()
                  || (scope.provers().contains(region) && !homes.ofPlace(name).isEmpty());
            });
  }

  /** A confined caller that names a place or an agent of another region gets no empty answer. */
  public void requirePlace(ReaderScope scope, Parameters parameters) {
    Person caller = parameters.caller();
    String name = parameters.text("place");
    Viewpoint view = viewpoint(known.own(), scope.outlookOf(known.own()));
    Rights.require(
        name.isEmpty() || Rights.hasAgent(caller, name, known) || view.hasPlaceNamed(name),
        caller,
        "see " + name);
  }

  /**
   * A region's mission, without what this caller may not see.
   *
   * @param named the regions of the roster that it reads about; none for all
   */
  public Mission missionFor(Person caller, List<String> named, Mission slice) {
    String region = slice.homes().own();
    Viewpoint view = viewpoint(region, known.scopeOf(named).of(caller).outlookOf(region));
    if (!caller.isConfined()) {
      return view.isNeighbour() ? WithheldMission.excerpt(slice, view::holds) : slice;
    }
    return Rights.seesAllOf(caller, slice) && view.holdsEveryPlaceOf(slice)
        ? WithheldMission.withoutGuests(slice)
        : WithheldMission.excerpt(slice, view::holds);
  }

  /** The slices of those regions and of every other, as this node knows them. It may block. */
  public List<Mission> slicesOfAll(Collection<String> first) {
    return Stream.concat(first.stream(), known.regionMap().names().stream())
        .distinct()
        .map(region -> known.slice(region).mission())
        .toList();
  }

  /** The keys that go with {@link #missionFor}. A guest's later keys are kept only at its home. */
  public static KeyRing keysFor(Mission told, Mission slice, KeyRing all) {
    return WithheldMission.isExcerpt(told) ? all.ofPart(slice, told) : all;
  }

  public Parameters withFixedTimes(ReaderScope scope, Parameters parameters) {
    return scope.isRegional()
        ? selections(known.slice(known.own())).withFixedTimes(parameters)
        : parameters;
  }

  public Selections selections(KnownSlice slice) {
    return slice.get(
        Selections.class, mission -> new Selections(mission, services.clusterTimeMs()));
  }

  /** Every region's part of a document. One that does not know a name in it has none. */
  public CompletableFuture<List<RegionPart>> ask(
      ReaderScope scope, String route, Parameters parameters) {
    return Background.inBackground(
        () ->
            gather(
                scope,
                region -> askOne(region, scope, route, parameters),
                view ->
                    new RegionPart(
                        view.region(),
                        true,
                        Objects.requireNonNull(parts.get(route)).of(view, parameters))));
  }

  /** The same as one document. That of a cluster with no regions needs no merging. */
  public CompletableFuture<ObjectNode> merged(
      ReaderScope scope,
      String route,
      Parameters parameters,
      Function<List<RegionPart>, ObjectNode> merge) {
    return ask(scope, route, parameters)
        .thenApplyAsync(
            all -> scope.isRegional() ? merge.apply(all) : all.getFirst().document(),
            Thread::startVirtualThread);
  }

  public CompletableFuture<RegionPart> askOne(
      String region, ReaderScope scope, String route, Parameters parameters) {
    return Background.inBackground(
        () -> new RegionPart(region, false, partOf(region, scope, route, parameters)));
  }

  /** One region's part. It blocks, and throws {@link RegionAwayException}. */
  public ObjectNode partOf(String region, ReaderScope scope, String route, Parameters parameters) {
    if (region.equals(known.own())) {
      return Objects.requireNonNull(parts.get(route))
          .of(viewpoint(region, scope.outlookOf(region)), parameters);
    }
    try (FarAnswer answer = open(region, scope, route, parameters)) {
      ObjectNode part = (ObjectNode) Json.MAPPER.readTree(answer.next());
      known.shelf().catchUp(region, answer.slice());
      return part;
    }
  }

  public FarAnswer open(String region, ReaderScope scope, String route, Parameters parameters) {
    ReaderScope.Outlook outlook = scope.outlookOf(region);
    ViewQuestion.Builder question =
        ViewQuestion.newBuilder()
            .setRoute(route)
            .putAllParameters(parameters.toMap())
            .addAllNamed(outlook.named())
            .setWithProofs(outlook.withProofs())
            .setConfined(outlook.confined());
    if (!scope.named().isEmpty()) {
      scope.provers().forEach(home -> question.putHomes(home, known.version(home)));
    }
    return new FarAnswer(calls, region, question.build());
  }

  /**
   * Waits for what each region says, and blocks. If a region that the reader named is away, so are
   * its neighbours: they may not have heard of what it has proved.
   */
  public <T> List<T> gather(
      ReaderScope scope,
      Function<String, CompletableFuture<T>> ask,
      Function<Viewpoint, T> standIn) {
    Map<String, CompletableFuture<T>> asked = new LinkedHashMap<>();
    scope.regions().forEach(region -> asked.put(region, ask.apply(region)));
    List<T> answers = new ArrayList<>();
    List<String> away = new ArrayList<>();
    List<ApiException> unknown = new ArrayList<>();
    asked.forEach(
        (region, answer) -> {
          try {
            Optional<T> own =
                scope.named().isEmpty()
                        || Collections.disjoint(away, scope.provers())
                        || scope.provers().contains(region)
                    ? unlessAway(answer, scope.isRegional())
                    : Optional.empty();
            if (own.isEmpty()) {
              away.add(region);
            }
            answers.add(
                own.orElseGet(() -> standIn.apply(absent(region, scope.outlookOf(region)))));
          } catch (RuntimeException e) {
            ApiException failure = ApiException.of(e);
            if (failure.status() != HttpStatus.NOT_FOUND.getCode()) {
              throw failure;
            }
            unknown.add(failure);
          }
        });
    if (answers.isEmpty()) {
      throw away.isEmpty()
          ? unknown.getFirst()
          : ApiException.unavailable(
              "%s, but region %s is away"
                  .formatted(unknown.getFirst().getMessage(), away.getFirst()));
    }
    return answers;
  }

  private static <T> Optional<T> unlessAway(CompletableFuture<T> answer, boolean regional) {
    try {
      return Optional.of(answer.join());
    } catch (CompletionException e) {
      // The other regions' parts are worth having while this one decides nothing.
      if (e.getCause() instanceof RegionAwayException
          || (regional
              && ApiException.of(e).status() == HttpStatus.SERVICE_UNAVAILABLE.getCode())) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private Viewpoint absent(String region, ReaderScope.Outlook outlook) {
    KnownSlice slice = known.whileAway(region);
    return new Viewpoint(
        region,
        true,
        outlook,
        new AbsentShards(
            new Selector(slice.mission(), slice.placement()), services.clock().nowMs()),
        name -> name.equals(region) ? slice : known.slice(name),
        known::homeOf);
  }

  private FarDesk.Pieces answer(ViewQuestion question) {
    LongPart part = served.get(question.getRoute());
    if (part == null) {
      throw new IllegalStateException("it does not know '" + question.getRoute() + "'");
    }
    if (!needingNoShard.contains(question.getRoute())
        && tracker.unheardShards().size() == tracker.cursor().positions().size()) {
      throw new IllegalStateException("it hears none of its shards");
    }
    question.getHomesMap().forEach(known::tryToCatchUp);
    Viewpoint view =
        viewpoint(
            known.own(),
            new ReaderScope.Outlook(
                List.copyOf(question.getNamedList()),
                question.getWithProofs(),
                question.getConfined()));
    FarDesk.Pieces pieces =
        withRefusals(() -> part.of(view, new Parameters(question.getParametersMap())));
    return new FarDesk.Pieces() {
      @Override
      public FarDesk.Piece next() {
        return withRefusals(pieces::next);
      }

      @Override
      public void close() {
        pieces.close();
      }
    };
  }

  private static <T> T withRefusals(Supplier<T> work) {
    try {
      return work.get();
    } catch (RuntimeException e) {
      ApiException failure = ApiException.of(e);
      throw failure.status() < HttpStatus.INTERNAL_SERVER_ERROR.getCode()
          ? new FarRefusalException(failure.status(), String.valueOf(failure.getMessage()))
          : failure;
    }
  }

  private static FarDesk.Piece whole(String text) {
    return new FarDesk.Piece(ByteString.copyFromUtf8(text), true);
  }
}
