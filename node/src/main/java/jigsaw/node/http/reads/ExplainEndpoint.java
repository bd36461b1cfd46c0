package jigsaw.node.http.reads;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.api.region.RegionMap;
import jigsaw.client.ClusterClient;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.SummedZone;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.FeedHead;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Rights;
import jigsaw.node.http.request.Selections;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.operator.access.Person;
import jigsaw.operator.explain.Explainer;
import jigsaw.operator.explain.SharePages;
import jigsaw.regions.merge.RegionPart;
import jigsaw.regions.reads.KnownSlice;
import jigsaw.shard.answer.Situation;
import jigsaw.shard.answer.VerdictScan;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Why a verdict is what it is. Its place's owner says, unless only the reader's region has the
 * proof.
 */
public final class ExplainEndpoint {
  private static final String ROUTE = "explain";
  private static final String SHARE = "share";

  private final Gateway gateway;
  private final Supplier<ClusterClient> cluster;
  private final LongSupplier clockMs;

  public ExplainEndpoint(Gateway gateway, Supplier<ClusterClient> cluster, LongSupplier clockMs) {
    this.gateway = gateway;
    this.cluster = cluster;
    this.clockMs = clockMs;
    gateway.define(ROUTE, this::part);
    gateway.define(SHARE, this::sharePart);
  }

  public void explain(Context request, Reply reply) throws IOException {
    Parameters parameters =
        new Parameters(
            request, "rule", "place", "at", "all_events", "offset", "limit", SHARE, Gateway.REGION);
    if (Stream.of("rule", "place", "at").anyMatch(name -> parameters.text(name).isEmpty())) {
      throw ApiException.badRequest("the parameters 'rule', 'place' and 'at' are needed");
    }
    String place = parameters.text("place");
    ReaderScope scope = gateway.toPlace(gateway.scope(parameters), place);
    List<RegionPart> parts =
        reply.awaitDocument(gateway.ask(scope, ROUTE, gateway.withFixedTimes(scope, parameters)));
    RegionPart best =
        bestOf(parts)
            .orElseThrow(
                () ->
                    ApiException.unavailable(
                        "the shard that decides " + place + " cannot be reached"));
    if (!parameters.text(SHARE).isEmpty()) {
      reply.document(share(best.document().path("verdict"), parameters, reply));
      return;
    }
    ObjectNode document =
        scope.isRegional()
            ? RegionPart.join(List.of(best)).put("explained_by", best.region())
            : best.document();
    for (JsonNode region : best.document().path(RegionPart.UNAVAILABLE_REGIONS)) {
      document.withArrayProperty(RegionPart.UNAVAILABLE_REGIONS).add(region);
      document
          .withArrayProperty(ClusterClient.UNAVAILABLE_SHARDS)
          .add(RegionMap.shardName(region.asString(), 0));
    }
    if (parameters.caller().isConfined()) {
      withhold(document, parameters.caller());
    }
    reply.document(document.without("at_home"));
  }

  /** Of other regions' agents there stay their events in the verdict, and what it awaits. */
  private void withhold(ObjectNode document, Person caller) {
    Predicate<JsonNode> isOthers =
        row -> !Rights.hasAgent(caller, row.path("agent").asString(), gateway.known());
    if (document.path("agents") instanceof ArrayNode agents) {
      agents.removeIf(isOthers);
    }
    document
        .path("blockers")
        .valueStream()
        .filter(isOthers)
        .forEach(
            row ->
                ((ObjectNode) row)
                    .remove(List.of("lat", "lon", "fix_ms", "range", "max_speed"))
                    .put("why", "it is another region's"));
  }

  /** Both sides of a cut may have given out one name, and then the graver verdict speaks for it. */
  static Optional<RegionPart> bestOf(List<RegionPart> parts) {
    List<RegionPart> judging =
        parts.stream().filter(part -> part.document().has("verdict")).toList();
    Comparator<RegionPart> gravity =
        Comparator.comparingInt(
            part -> List.of("clear", "unknown", "violation").indexOf(answerOf(part)));
    Optional<RegionPart> home =
        judging.stream().filter(part -> part.document().path("at_home").asBoolean()).max(gravity);
    return home.filter(part -> !answerOf(part).equals("unknown"))
        .or(() -> Stream.concat(home.stream(), judging.stream()).max(gravity));
  }

  private static String answerOf(RegionPart part) {
    return part.document().path("verdict").path("answer").asString();
  }

  private ObjectNode part(Viewpoint view, Parameters parameters) {
    Selections known = gateway.selections(view.slice());
    Selection place = known.from(parameters);
    long atMs = known.time(parameters, "at", 0);
    Paging paging = Paging.of(parameters);
    VerdictScan scan =
        view.queries().verdicts(new Selection(place.rule(), place.place(), atMs, atMs + 1));
    List<Verdict> found = new ArrayList<>();
    VerdictScan.Page page;
    do {
      page = scan.next().join();
      if (!page.unavailable().isEmpty() || page.unconfirmed()) {
        return Json.MAPPER.createObjectNode();
      }
      for (Verdict run : page.within(view).verdicts()) {
        if (Selector.isForeign(view.mission(), run.rule(), run.place())) {
          Selector.provedPart(view.mission(), run).ifPresent(found::add);
        } else {
          found.add(run);
        }
      }
    } while (!page.last());
    Verdict verdict =
        found.stream()
            .min(Comparator.comparingLong(Verdict::fromMs))
            .orElseThrow(() -> Explainer.noVerdict(parameters.text("rule"), place.place(), atMs));
    KnownSlice slice = view.slice();
    Mission mission = slice.mission();
    List<String> homes =
        (verdict.contradicted()
                ? gateway.known().neighbours().stream()
                : IntStream.concat(
                        verdict.events().stream().mapToInt(EventRange::agent),
                        verdict.missing().stream()
                            .filter(gap -> gap.cause() == Missing.Cause.TOO_CLOSE)
                            .mapToInt(Missing::agent))
                    .mapToObj(mission::homeOfAgent))
            .distinct()
            .toList();
    List<String> away = gateway.known().lookAt(homes);
    Situation situation = situationFor(verdict, view);
    ObjectNode document =
        new Explainer(slice.get(Rulebook.class, Rulebook::new), cluster.get(), away)
            .explain(
                verdict,
                situation,
                new Explainer.Page(
                    paging.offset(), paging.limit(), parameters.flag("all_events").orElse(false)),
                clockMs.getAsLong());
    away.forEach(region -> document.withArrayProperty(RegionPart.UNAVAILABLE_REGIONS).add(region));
    if (view.onlyAwaits(verdict)) {
      document.remove(List.of("measure", "sealed", "excused"));
    }
    boolean atHome =
        verdict.rule() == Verdict.LIMITS
            ? !mission.isGuest(verdict.place())
            : !mission.isForeign(verdict.rule(), verdict.place());
    return FeedHead.marking(document, situation.unavailableShards()).put("at_home", atHome);
  }

  /**
   * Only a Clear speaks of agents that its own shard may not have heard of. Guests it has heard.
   */
  private static Situation situationFor(Verdict verdict, Viewpoint view) {
    int shard = view.slice().placement().shardOf(verdict.rule(), verdict.place());
    if (!verdict.isAllClear()) {
      return view.queries().situationAt(shard).join();
    }
    Situation own = view.queries().situation().join();
    return view.region().isEmpty()
        ? own
        : own.plus(
            new Situation(
                view.queries().situationAt(shard).join().agents().stream()
                    .filter(one -> view.mission().isGuest(one.agent()))
                    .toList(),
                List.of()));
  }

  /** A page of what one region's delegate stands for in the verdict's events. */
  private ObjectNode share(JsonNode verdict, Parameters parameters, Reply reply)
      throws IOException {
    String region = parameters.text(SHARE);
    Person caller = parameters.caller();
    Rights.require(
        !caller.isConfined()
            || caller.regions().stream().map(gateway.known()::homeOf).anyMatch(region::equals),
        caller,
        "see the agents of " + region);
    LongSummaryStatistics seconds =
        verdict
            .path("events")
            .valueStream()
            .filter(range -> range.path("agent").asString().equals(SummedZone.delegateOf(region)))
            .flatMapToLong(
                range -> LongStream.of(range.path("first").asLong(), range.path("last").asLong()))
            .summaryStatistics();
    if (seconds.getCount() == 0) {
      throw ApiException.badRequest("share: the verdict rests on no totals of " + region);
    }
    ReaderScope home = new ReaderScope(List.of(), List.of(region), List.of(region));
    Parameters period =
        parameters.with("from", 1000 * seconds.getMin()).with("to", 1000 * (seconds.getMax() + 1));
    ObjectNode page =
        reply
            .awaitDocument(gateway.ask(home, SHARE, gateway.withFixedTimes(home, period)))
            .getFirst()
            .document();
    if (!page.has("events")) {
      throw ApiException.unavailable("region " + region + " is away");
    }
    SharePages.narrow(page, agent -> Rights.hasAgent(caller, agent, gateway.known()));
    page.putArray("blockers");
    return page.set("verdict", verdict);
  }

  private ObjectNode sharePart(Viewpoint view, Parameters parameters) {
    if (view.away()) {
      return Json.MAPPER.createObjectNode();
    }
    Selections known = gateway.selections(view.slice());
    Verdict.Subject zone =
        view.slice()
            .names()
            .subjectNamed(
                parameters.text("rule"),
                parameters.text("place"),
                known.time(parameters, "at", 0),
                known.time(parameters, "at", 0) + 1);
    Paging paging = Paging.of(parameters);
    return SharePages.of(
        view.slice().get(Rulebook.class, Rulebook::new),
        cluster.get(),
        new Verdict.Subject(
            zone.rule(),
            zone.place(),
            known.time(parameters, "from", 0),
            known.time(parameters, "to", 0)),
        paging.offset(),
        paging.limit());
  }
}
