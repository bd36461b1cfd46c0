package jigsaw.operator.reconstruction;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Selection;
import jigsaw.client.ClusterClient;
import jigsaw.client.UnreachableException;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.Shape;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.rule.RuleType;
import jigsaw.core.rule.RuleTypes;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.operator.explain.Explainer;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.Placement;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What the region that keeps an incident knows of it: the place as it was, its verdicts, their
 * pieces, and whom they waited for. It also chooses the period, and whose tracks are wanted.
 */
public final class IncidentScene {
  public static final String SURROUNDINGS = "surroundings";

  /** The request for {@link FurtherPieces}. */
  public static final String FURTHER = "further";

  /** The regions whose agents can have been near. */
  public static final String HOMES = "homes";

  private static final long LONGEST_MS = 600_000;
  private static final long MARGIN_MS = 30_000;

  /**
   * Where it reads.
   *
   * @param focus what the reader may see
   * @param away the regions that do not answer
   */
  public record Sources(
      Rulebook rulebook,
      Names names,
      Placement placement,
      MissionQueries queries,
      ClusterClient cluster,
      Focus focus,
      List<String> away) {}

  private final Sources sources;
  private final Mission mission;
  private final JsonNode incident;
  private final long nowMs;
  private final BooleanSupplier hasTime;
  private final TimedFeatures part = new TimedFeatures();
  private final ScenePieces pieces;
  private final Explainer explainer;
  private boolean lacksVerdicts;

  /** The incident is as {@code /v1/incidents} gives it. */
  public IncidentScene(Sources sources, JsonNode incident, long nowMs, BooleanSupplier hasTime) {
    this.sources = sources;
    this.mission = sources.rulebook.mission();
    this.incident = incident;
    this.nowMs = nowMs;
    this.hasTime = hasTime;
    this.explainer = new Explainer(sources.rulebook, sources.cluster, sources.away);
    this.pieces = new ScenePieces(sources.rulebook, sources.cluster, sources.away, hasTime);
  }

  /** Call it once. It blocks. With no start given, the period lies around the explained verdict. */
  public ObjectNode read(OptionalLong startMs) {
    JsonNode explain = incident.path("explain");
    long atMs = explain.has("at") ? timeIn(explain, "at") : timeIn(incident, "from");
    Optional<Verdict.Subject> subject =
        Optional.of(explain)
            .filter(JsonNode::isObject)
            .map(
                at ->
                    sources.names.subjectNamed(
                        at.path("rule").asString(), at.path("place").asString(), atMs, atMs + 1));
    // These pieces come first, so that a long breach's later ones cannot crowd them out.
    subject.ifPresent(at -> verdictsOf(at, atMs, atMs + 1).forEach(this::addPieces));

    long firstMs =
        pieces.events().mapToLong(Event::timeMs).reduce(timeIn(incident, "from"), Math::min);
    long wholeFromMs = Math.max(mission.startOf(mission.firstWindow()), firstMs - MARGIN_MS);
    long wholeToMs = Math.max(wholeFromMs + 1, Math.min(nowMs, timeIn(incident, "to") + MARGIN_MS));
    long fromMs =
        startMs.orElse(
            Math.max(wholeFromMs, Math.min(atMs - LONGEST_MS / 2, wholeToMs - LONGEST_MS)));
    long endMs = fromMs < wholeToMs ? wholeToMs : Math.max(nowMs, fromMs + 1);
    ClusterClient.Period period =
        new ClusterClient.Period(fromMs, Math.min(fromMs + LONGEST_MS, endMs));
    if (fromMs > wholeFromMs || period.toMs() < wholeToMs) {
      part.omit(
          TimedFeatures.Why.CUT,
          "This covers %s to %s. The whole runs from %s to %s"
              .formatted(
                  Times.format(fromMs),
                  Times.format(period.toMs()),
                  Times.format(wholeFromMs),
                  Times.format(wholeToMs)));
    }

    Optional<Box> place = subject.flatMap(at -> addPlaces(at, period));
    subject.ifPresent(at -> addVerdicts(at, period));
    pieces.addTo(part);
    List<String> named =
        Stream.concat(
                pieces.agents(), incident.path("agents").valueStream().map(JsonNode::asString))
            .distinct()
            .toList();
    Box centre = place.or(this::boxOfPieces).orElse(null);
    ObjectNode json = part.json();
    json.putObject("whole")
        .put("from", Times.format(wholeFromMs))
        .put("to", Times.format(wholeToMs));
    Stream.concat(
            IntStream.range(0, mission.agents().size()).mapToObj(mission::homeOfAgent),
            subject.stream()
                .filter(at -> at.rule() != Verdict.LIMITS)
                .map(at -> mission.homeOfPlace(at.rule(), at.place())))
        .distinct()
        .forEach(json.putArray(HOMES)::add);
    return json.set(
        SURROUNDINGS,
        Json.MAPPER.valueToTree(new Surroundings(fromMs, period.toMs(), centre, named)));
  }

  private Optional<Box> boxOfPieces() {
    return pieces
        .events()
        .filter(Event::hasFix)
        .map(event -> Box.around(event.latE7(), event.lonE7(), 0))
        .reduce(Box::union);
  }

  /** Adds each outline that the place had in the period, and returns their bounds. */
  private Optional<Box> addPlaces(Verdict.Subject at, ClusterClient.Period period) {
    if (!sources.focus.holds(at)) {
      part.omit(TimedFeatures.Why.WITHHELD, "The place is another region's");
      return Optional.empty();
    } else if (at.rule() == Verdict.LIMITS) {
      int area = mission.rosterHistory(at.place()).at(at.fromMs()).area();
      if (area != AgentSpec.NO_AREA) {
        addPlace(Names.LIMITS, mission.areas().get(area).during(Span.ALWAYS), period);
      }
      return Optional.empty();
    }
    RuleSpec explained = mission.rules().get(at.rule());
    PlaceSpec then = explained.places().get(at.place());
    Box bounds = new Shape(then.shape()).box();
    for (RuleSpec rule : mission.rules()) {
      for (PlaceSpec place : rule.places()) {
        if (rule.name().equals(explained.name())
            && place.name().equals(then.name())
            && Math.max(place.span().fromMs(), period.fromMs())
                < Math.min(place.span().toMs(), period.toMs())) {
          RuleType type = RuleTypes.of(rule);
          ObjectNode terms = addPlace(rule.name(), place, period).put("words", type.describe(rule));
          if (!type.syntax().limitKey().isEmpty()) {
            terms.put("limit", place.limit());
          }
          bounds = bounds.union(new Shape(place.shape()).box());
        }
      }
    }
    return Optional.of(bounds);
  }

  private ObjectNode addPlace(String rule, PlaceSpec place, ClusterClient.Period period) {
    return part.add(
            TimedFeatures.Kind.PLACE,
            TimedFeatures.outlineOf(place.shape()),
            Math.max(place.span().fromMs(), period.fromMs()),
            Math.min(place.span().toMs(), period.toMs()))
        .put("rule", rule)
        .put("place", place.name());
  }

  private void addVerdicts(Verdict.Subject at, ClusterClient.Period period) {
    List<Verdict> verdicts = verdictsOf(at, period.fromMs(), period.toMs());
    VerdictJson json = new VerdictJson(mission);
    for (Verdict verdict : verdicts) {
      part.add(TimedFeatures.Kind.VERDICT, null, verdict.fromMs(), verdict.toMs())
          .setAll(
              json.toJson(verdict, null)
                  .retain(
                      "rule",
                      "place",
                      "answer",
                      "evidence",
                      "unavailable",
                      "at_risk",
                      "contradicted",
                      "broke"));
      addPieces(verdict);
    }
    addDoubts(verdicts);
    requestFurtherPieces(at, verdicts);
    if (lacksVerdicts) {
      part.omit(
          TimedFeatures.Why.UNAVAILABLE,
          "The place's shard cannot be reached, so its verdicts, pieces and jams are missing");
    } else {
      addJams(at, period, verdicts);
    }
  }

  private void requestFurtherPieces(Verdict.Subject at, List<Verdict> verdicts) {
    RangeSet times = new RangeSet();
    for (Verdict verdict : verdicts) {
      if (verdict.rule() != Verdict.LIMITS
          && (verdict.answer() == Answer.VIOLATION || verdict.contradicted())) {
        long withinMs = sources.rulebook.rules().get(verdict.rule()).withinMs();
        times.add(Math.max(0, verdict.fromMs() - withinMs), verdict.toMs() - 1);
      }
    }
    String rule = sources.names.rule(at.rule());
    part.json()
        .set(
            FURTHER,
            FurtherPieces.request(rule, sources.names.place(at.rule(), at.place()), times));
  }

  private void addPieces(Verdict verdict) {
    try {
      pieces.add(verdict, explainer.eventsBehind(verdict));
    } catch (UnreachableException e) {
      part.omit(
          TimedFeatures.Why.UNAVAILABLE, "The events that contradict a Clear cannot be read now");
    }
  }

  /** Each lasts through the last window that it held in doubt. */
  private void addDoubts(List<Verdict> verdicts) {
    Map<Missing, Long> endsMs = new LinkedHashMap<>();
    for (Verdict verdict : verdicts) {
      verdict.missing().stream()
          .filter(gap -> !PastJams.isJam(gap))
          .map(gap -> new Missing(gap.agent(), 0, 0, gap.sinceMs(), gap.cause()))
          .forEach(gap -> endsMs.merge(gap, verdict.toMs(), Math::max));
    }
    endsMs.forEach(
        (gap, endMs) ->
            part.add(TimedFeatures.Kind.DOUBT, null, Math.min(gap.sinceMs(), endMs), endMs)
                .put("agent", sources.names.agent(gap.agent()))
                .put("cause", Json.word(gap.cause())));
  }

  private void addJams(Verdict.Subject at, ClusterClient.Period period, List<Verdict> present) {
    Set<Long> places =
        present.stream()
            .map(one -> HotPlaces.key(one.rule(), one.place()))
            .collect(Collectors.toSet());
    PastJams jams =
        new PastJams(
            mission.windowMs(),
            record ->
                places.contains(HotPlaces.key(record.rule(), record.place()))
                    && sources.focus.concerns(record));
    int shard = sources.placement.shardOf(at.rule(), at.place());
    jams.read(sources.queries, one -> one == shard, period, hasTime, part);
    // A place seldom repeats its Unknown for an agent that has long been silent.
    present.forEach(verdict -> jams.addAwaitedBy(verdict, nowMs));
    jams.addTo(part, mission, _ -> true, period);
  }

  private List<Verdict> verdictsOf(Verdict.Subject at, long fromMs, long toMs) {
    String place = sources.names.place(at.rule(), at.place());
    VerdictScan scan = sources.queries.verdicts(new Selection(at.rule(), place, fromMs, toMs));
    List<Verdict> found = new ArrayList<>();
    VerdictScan.Page page;
    do {
      page = scan.next().join();
      lacksVerdicts |= !page.unavailable().isEmpty() || page.unconfirmed();
      found.addAll(page.within(sources.focus).verdicts());
    } while (!page.last());
    found.sort(Comparator.comparingLong(Verdict::fromMs));
    return found;
  }

  private static long timeIn(JsonNode json, String field) {
    return Times.parse(json.path(field).asString());
  }
}
