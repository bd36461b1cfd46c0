package jigsaw.node.http.reads;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jigsaw.api.feed.Selection;
import jigsaw.client.VerdictQuery;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Selections;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.regions.merge.MergedRollups;
import jigsaw.regions.merge.RegionPart;
import jigsaw.regions.reads.KnownSlice;
import jigsaw.shard.answer.Rollup;
import jigsaw.shard.answer.VerdictScan;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The present verdicts, rolled up. Each region rolls up its own, so few records cross borders. */
final class RollupEndpoint {
  private static final String ROUTE = "rollups";

  private final Gateway gateway;

  RollupEndpoint(Gateway gateway) {
    this.gateway = gateway;
    gateway.define(ROUTE, this::part);
  }

  void rollUp(ReaderScope scope, Parameters parameters, Reply reply) throws IOException {
    Rollup.Level level = levelIn(parameters);
    List<RegionPart> parts = reply.await(gateway.ask(scope, ROUTE, parameters));
    List<ObjectNode> records =
        scope.isRegional()
            ? MergedRollups.of(parts, Json.word(level))
            : parts.getFirst().rows("records").toList();
    Involvement involvement = new Involvement(level);
    parts.forEach(part -> involvement.addAll(part.document()));
    long unavailable = 0;
    for (ObjectNode record : records) {
      if (isOfAgents(level)) {
        involvement.addTo(record);
      }
      reply.line(record.toString());
      unavailable +=
          (record.has(VerdictQuery.UNAVAILABLE) && !VerdictJson.isEvidenceUnavailable(record))
                  || (record.path("answer").asString().equals(VerdictQuery.UNAVAILABLE)
                      && !record.has("awaits"))
              ? 1
              : 0;
    }
    reply.end(
        VerdictEndpoint.summary(
            records.size(),
            Math.max(unavailable, involvement.isWhole() ? 0 : 1),
            parts.stream().filter(RegionPart::away).map(RegionPart::region).toList()));
  }

  private ObjectNode part(Viewpoint view, Parameters parameters) {
    Rollup.Level level = levelIn(parameters);
    Selections known = gateway.selections(view.slice());
    Selection selection = known.from(parameters);
    String name = known.group(level, parameters);
    boolean ofLimits =
        selection.rule() == Selection.EVERY_RULE || selection.rule() == Verdict.LIMITS;
    if (isOfAgents(level) && !(ofLimits && selection.place().isEmpty())) {
      throw ApiException.badRequest(
          "a roll-up by squad, region or agent takes no rule but limits, and no place");
    }
    // Both scans begin now, so that a shard which is away is waited for only once.
    CompletableFuture<List<Rollup>> rolled = view.queries().rollups(level, selection, view);
    Involvement involvement = new Involvement(level);
    if (isOfAgents(level)) {
      VerdictScan scan =
          view.queries()
              .verdicts(
                  new Selection(Selection.EVERY_RULE, "", selection.fromMs(), selection.toMs(), 0));
      VerdictScan.Page page;
      do {
        page = scan.next().join();
        involvement.add(view.slice().json(), page.within(view));
      } while (!page.last());
    }
    ObjectNode part = involvement.toJson();
    part.putArray("records")
        .addAll(
            rolled.join().stream()
                .filter(rollup -> name.isEmpty() || rollup.name().equals(name))
                .map(rollup -> toJson(rollup, view.slice()))
                .toList());
    if (view.mission().homes().isSlice() && !isOfAgents(level)) {
      ObjectNode owed = part.putObject("owed");
      owedBy(view, level, selection)
          .forEach(
              (owedName, times) -> {
                ArrayNode spans = owed.putArray(owedName);
                IntStream.range(0, times.rangeCount())
                    .forEach(i -> spans.addArray().add(times.first(i)).add(times.last(i) + 1));
              });
    }
    return part;
  }

  /** A region that is away may have added a place to any rule. */
  private static Map<String, RangeSet> owedBy(
      Viewpoint view, Rollup.Level level, Selection selection) {
    Mission mission = view.mission();
    boolean everyRule = selection.rule() == Selection.EVERY_RULE;
    boolean everyPlace = selection.place().isEmpty();
    Map<String, RangeSet> owed = new HashMap<>();
    for (int rule = 0; rule < mission.rules().size(); rule++) {
      if (!everyRule
          && mission.firstRuleNamedAs(rule) != mission.firstRuleNamedAs(selection.rule())) {
        continue;
      }
      RuleSpec spec = mission.rules().get(rule);
      RangeSet times =
          owed.computeIfAbsent(
              level == Rollup.Level.RULE ? spec.name() : mission.name(), _ -> new RangeSet());
      for (int place = 0; place < spec.places().size(); place++) {
        PlaceSpec one = spec.places().get(place);
        if ((everyPlace || one.name().equals(selection.place()))
            && !mission.isForeign(rule, place)
            && view.holds(rule, place)
            && one.span().fromMs() < one.span().toMs()) {
          times.add(one.span().fromMs(), one.span().toMs() - 1);
        }
      }
      if (view.away() && everyPlace) {
        times.add(0, Mission.NO_END - 1);
      }
    }
    if (level == Rollup.Level.MISSION
        && everyPlace
        && !view.isNeighbour()
        && (everyRule || selection.rule() == Verdict.LIMITS)) {
      RangeSet times = owed.computeIfAbsent(mission.name(), _ -> new RangeSet());
      IntStream.range(0, mission.agents().size())
          .filter(
              agent ->
                  !mission.isGuest(agent)
                      && mission.joinsMs(agent) < mission.service(agent).leavesMs())
          .mapToObj(
              agent ->
                  new Verdict.Subject(
                      Verdict.LIMITS,
                      agent,
                      mission.joinsMs(agent),
                      mission.service(agent).leavesMs()))
          .flatMap(service -> view.partsOf(service).stream())
          .forEach(part -> times.add(part.fromMs(), part.toMs() - 1));
    }
    return owed;
  }

  private static ObjectNode toJson(Rollup rollup, KnownSlice slice) {
    int rule =
        switch (rollup.level()) {
          case RULE -> slice.names().ruleNamed(rollup.name());
          case MISSION -> VerdictJson.ALL_RULES;
          case SQUAD, REGION, AGENT -> Verdict.LIMITS;
        };
    Verdict combined =
        new Verdict(
            rule,
            VerdictJson.ALL_PLACES,
            rollup.fromMs(),
            rollup.toMs(),
            rollup.answer(),
            rollup.evidence(),
            rollup.events(),
            rollup.missing(),
            rollup.atRisk(),
            rollup.contradicted(),
            null,
            List.of(),
            rollup.awaits());
    ObjectNode record =
        slice.json().toJson(combined, null).put(Json.word(rollup.level()), rollup.name());
    if (!rollup.unavailable()) {
      return record;
    }
    // A Violation stands whatever the other shards hold.
    return rollup.answer() == Answer.VIOLATION
        ? record.put(VerdictQuery.UNAVAILABLE, true)
        : VerdictEndpoint.markUnavailable(record);
  }

  private static boolean isOfAgents(Rollup.Level level) {
    return level != Rollup.Level.RULE && level != Rollup.Level.MISSION;
  }

  private static Rollup.Level levelIn(Parameters parameters) {
    return parameters.parse(
        "rollup", word -> Json.constant(Rollup.Level.values(), word, "level"), Rollup.Level.RULE);
  }
}
