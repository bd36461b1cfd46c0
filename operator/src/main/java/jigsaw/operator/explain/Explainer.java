package jigsaw.operator.explain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.client.VerdictQuery;
import jigsaw.core.region.SummedZones;
import jigsaw.core.report.Coverage;
import jigsaw.core.rule.EventLookup;
import jigsaw.core.rule.Explanation;
import jigsaw.core.rule.Measure;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.SummedZone;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.trace.ExpiredLine;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.shard.answer.Situation;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Says why one verdict is what it is. Blocks while it fetches from the cluster. */
public final class Explainer {
  private final Rulebook rulebook;
  private final Mission mission;
  private final ClusterClient cluster;
  private final EventLookup lookup;
  private final VerdictJson json;
  private final List<String> away;

  /**
   * Which part of a long list is wanted.
   *
   * @param allEvents also those in a Violation's ranges that are no piece
   */
  public record Page(long offset, int limit, boolean allEvents) {}

  /** {@code away} are regions whose agents' events cannot be fetched now. */
  public Explainer(Rulebook rulebook, ClusterClient cluster, List<String> away) {
    this.away = away;
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.cluster = cluster;
    this.lookup = EvidenceLines.lookup(cluster);
    this.json = new VerdictJson(mission);
  }

  /**
   * The present verdicts of the windows that overlap a period, in order and in that mission's
   * numbers.
   *
   * @throws RefusedException if it has none
   */
  public static List<Verdict> verdictsIn(
      ClusterClient cluster, Mission mission, String rule, String place, long timeMs, long toMs) {
    List<String> lines = new ArrayList<>();
    VerdictQuery query =
        new VerdictQuery(rule, place, Long.toString(timeMs), Long.toString(toMs), "");
    if (!cluster.verdicts(query, lines::add)) {
      throw new UnreachableException("the shard that decides " + place + " cannot be reached");
    }
    if (lines.isEmpty()) {
      throw noVerdict(rule, place, timeMs);
    }
    VerdictJson json = new VerdictJson(mission);
    return lines.stream()
        .map(line -> json.read(line).verdict())
        .sorted(Comparator.comparingLong(Verdict::fromMs))
        .toList();
  }

  public static RefusedException noVerdict(String rule, String place, long timeMs) {
    String why =
        rule.equals(Names.LIMITS)
            ? "limits has no Violation of " + place
            : "no window of the mission has begun";
    return new RefusedException(why + " at " + Times.format(timeMs));
  }

  public ObjectNode explain(Verdict verdict, Situation situation, Page page, long nowMs) {
    ObjectNode document = Json.MAPPER.createObjectNode().set("verdict", json.toJson(verdict, null));
    Reasons reasons = new Reasons(rulebook, verdict);
    if (verdict.rule() != Verdict.LIMITS && !mission.isForeign(verdict.rule(), verdict.place())) {
      SummedZones.regionsOf(mission, verdict.rule(), verdict.place())
          .forEach(region -> document.withArrayProperty("summed_in").add(region));
    }
    ArrayNode blockers = document.putArray("blockers");
    for (Missing missing : verdict.missing()) {
      if (mission.isDelegate(missing.agent())) {
        String home = mission.homeOfAgent(missing.agent());
        blockers
            .addObject()
            .setAll(json.toJson(missing))
            .put("squad", SummedZone.delegateOf(home))
            .put("on_time", false)
            .put("why", "it stands for all agents of " + home + ", whose status names them");
        continue;
      }
      Coverage coverage = situation.agents().get(missing.agent());
      ObjectNode blocker = FleetPicture.agent(mission, coverage).setAll(json.toJson(missing));
      boolean onTime =
          missing.cause() == Missing.Cause.SILENT
              && coverage.sealedThroughMs() >= LatestWindow.of(mission, nowMs).toMs();
      String why =
          onTime
              ? "it is on time, and its marker for this window is not due yet"
              : reasons.blocks(coverage, missing);
      blockers.add(blocker.put("on_time", onTime).put("why", why));
    }
    long total =
        switch (verdict.answer()) {
          case VIOLATION -> addProof(verdict, page, document);
          case CLEAR ->
              verdict.contradicted()
                  ? addContradiction(verdict, page, document)
                  : addAgents(verdict, situation, page, document);
          case UNKNOWN -> addMargin(verdict, document);
        };
    long next = page.offset() + page.limit();
    return document
        .put("total", total)
        .put("next_offset", next < total ? Long.valueOf(next) : null);
  }

  private long addMargin(Verdict unknown, ObjectNode document) {
    if (unknown.missing().stream().anyMatch(gap -> gap.cause() == Missing.Cause.TOO_CLOSE)
        && away.isEmpty()
        && !document.has("summed_in")) {
      explanationOf(unknown)
          .flatMap(explanation -> explanation.ofCloseCall(unknown, lookup))
          .ifPresent(margin -> addMeasure(margin, document));
    }
    return 0;
  }

  private long addProof(Verdict stored, Page page, ObjectNode document) {
    Optional<Explanation> readable =
        explanationOf(stored)
            .filter(
                _ ->
                    !document.has("summed_in") && stored.events().stream().noneMatch(this::isAway));
    Explanation.Proof proof =
        readable
            .filter(_ -> !page.allEvents())
            .map(explanation -> explanation.proofOf(stored, lookup))
            .orElseGet(() -> Explanation.Proof.wholeOf(stored));
    Verdict violation = stored.over(stored.fromMs(), stored.toMs(), proof.events());
    if (!document.has("contradicted_by")) {
      document.set("verdict", json.toJson(violation, null));
    }
    long total = addEvents(violation, proof, page, document);
    readable
        .filter(_ -> page.offset() == 0)
        .flatMap(explanation -> explanation.ofViolation(violation, lookup))
        .ifPresent(measure -> addMeasure(measure, document));
    addLeap(violation, page, document);
    return total;
  }

  private void addLeap(Verdict violation, Page page, ObjectNode document) {
    if (page.offset() == 0
        && violation.broke() == Limit.SPEED
        && violation.events().stream().noneMatch(this::isAway)) {
      Leap.behind(violation, rulebook, lookup).ifPresent(leap -> mark(violation, leap, document));
    }
  }

  private void mark(Verdict violation, Leap leap, ObjectNode document) {
    if (!document.has("measure")) {
      addMeasure(leap.measure(), document);
    }
    String offender = json.placeName(violation.rule(), violation.place());
    for (JsonNode piece : document.path("events")) {
      JsonNode event = piece.path("event");
      if (event.path("seq").asLong() == leap.toSeq()
          && event.path("agent").asString().equals(offender)) {
        ((ObjectNode) piece).put("offending", true);
      }
    }
  }

  private static void addMeasure(Measure measure, ObjectNode document) {
    document
        .putObject("measure")
        .put("used", measure.used())
        .put("limit", measure.limit())
        .put("text", measure.text());
  }

  /** Empty for the agents' own limits, which are no rule of the mission. */
  private Optional<Explanation> explanationOf(Verdict verdict) {
    return verdict.rule() == Verdict.LIMITS
        ? Optional.empty()
        : Optional.of(rulebook.rules().get(verdict.rule()).explanation());
  }

  private long addContradiction(Verdict clear, Page page, ObjectNode document) {
    ArrayNode breaches = document.putArray("contradicted_by");
    List<EventRange> events = eventsAgainst(clear, breaches);
    long total =
        addProof(
            Verdict.violation(clear.subject(), Evidence.COMPLETE, events, List.of()),
            page,
            document);
    breaches.forEach(breach -> addLeap(json.read(breach).verdict(), page, document));
    return total;
  }

  /** The events that prove a Violation, or that proved a Clear wrong. */
  public List<EventRange> eventsBehind(Verdict verdict) {
    return verdict.answer() == Answer.CLEAR && verdict.contradicted()
        ? eventsAgainst(verdict, Json.MAPPER.createArrayNode())
        : verdict.events();
  }

  /**
   * The events that proved a Clear wrong are its own, or those of the limits records that name it.
   */
  private List<EventRange> eventsAgainst(Verdict clear, ArrayNode records) {
    List<EventRange> events = new ArrayList<>(clear.events());
    boolean whole =
        cluster.verdicts(
            new VerdictQuery(Names.LIMITS, "", "", "", ""),
            line -> {
              Verdict record = json.read(line).verdict();
              if (record.contradicts().stream()
                  .anyMatch(about -> overlap(about, clear.subject()))) {
                records.add(json.toJson(record, null));
                events.addAll(record.events());
              }
            });
    if (!whole) {
      throw new UnreachableException("a shard that may hold the events cannot be reached");
    }
    return EventRange.joined(events);
  }

  private static boolean overlap(Verdict.Subject one, Verdict.Subject other) {
    return one.rule() == other.rule()
        && one.place() == other.place()
        && one.fromMs() < other.toMs()
        && other.fromMs() < one.toMs();
  }

  private long addEvents(Verdict verdict, Explanation.Proof proof, Page page, ObjectNode document) {
    ArrayNode events = document.putArray("events");
    Explanation rule = page.allEvents() ? null : explanationOf(verdict).orElse(null);
    long before = 0;
    for (EventRange range :
        rule == null ? offenderFirst(verdict) : rule.telling(verdict.events())) {
      if (mission.isDelegate(range.agent())) {
        continue;
      }
      long first = range.first() + Math.max(0, page.offset() - before);
      long last = Math.min(range.last(), range.first() + page.offset() + page.limit() - before - 1);
      before += range.last() - range.first() + 1;
      if (first <= last && isAway(range)) {
        document
            .withArray("unavailable_events")
            .addObject()
            .put("agent", mission.agents().get(range.agent()).name())
            .put("first", first)
            .put("last", last)
            .put("region", mission.homeOfAgent(range.agent()));
      } else if (first <= last) {
        String squad = mission.rosterHistory(range.agent()).at(verdict.fromMs()).squad();
        cluster.evidence(
            range.agent(),
            first,
            last,
            line -> {
              ObjectNode stored = (ObjectNode) Json.MAPPER.readTree(line);
              ObjectNode event = rule == null ? stored : EvidenceLines.unwrapped(stored);
              if (ExpiredLine.matches(event)) {
                document.withArray("expired").add(event);
              } else if (rule == null
                  || (proof.covers(event.path("t").asLong())
                      && rule.tells(
                          range.agent(), EvidenceLines.eventOf(event), verdict.place()))) {
                events.addObject().put("squad", squad).set("event", event);
              }
            });
      }
    }
    return before;
  }

  private boolean isAway(EventRange range) {
    return away.contains(mission.homeOfAgent(range.agent()));
  }

  /** A limits record may also name a whole joint violation, which would fill the first page. */
  static List<EventRange> offenderFirst(Verdict verdict) {
    return verdict.events().stream()
        .sorted(
            Comparator.comparing(
                range -> verdict.rule() == Verdict.LIMITS && range.agent() != verdict.place()))
        .toList();
  }

  /**
   * The agents that are still excused come first. One that has been sealed since counts as sealed.
   */
  private long addAgents(Verdict verdict, Situation situation, Page page, ObjectNode document) {
    List<Coverage> enrolled =
        situation.agents().stream()
            .filter(agent -> mission.joinsMs(agent.agent()) < verdict.toMs())
            .filter(agent -> !mission.isDelegate(agent.agent()))
            .toList();
    Predicate<Coverage> sealed =
        agent ->
            agent.sealedThroughMs() >= verdict.toMs()
                && !mission.service(agent.agent()).standDowns().holds(verdict.fromMs());
    document.put("sealed", enrolled.stream().filter(sealed).count());
    document.put("excused", enrolled.stream().filter(sealed.negate()).count());
    JsonNode expired = cluster.document("node").path("expired_through");
    long lookbackMs = mission.rules().get(verdict.rule()).withinMs();
    document.put(
        "evidence_expired",
        expired.isString() && Times.parse(expired.asString()) >= verdict.fromMs() - lookbackMs);
    Reasons reasons = new Reasons(rulebook, verdict);
    ArrayNode agents = document.putArray("agents");
    enrolled.stream()
        .sorted(Comparator.comparing(sealed::test))
        .skip(page.offset())
        .limit(page.limit())
        .forEach(
            agent -> {
              String why =
                  sealed.test(agent)
                      ? "its evidence is sealed through " + Times.format(agent.sealedThroughMs())
                      : reasons.isExcused(agent);
              agents.add(
                  FleetPicture.agent(mission, agent)
                      .put("excused", !sealed.test(agent))
                      .put("why", why));
            });
    return enrolled.size();
  }
}
