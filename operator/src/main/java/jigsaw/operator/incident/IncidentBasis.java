package jigsaw.operator.incident;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What an incident rests on: a verdict that explains it, and the agents involved.
 *
 * @param atMs a time in that verdict's window
 * @param agents the first {@link #MOST_NAMED}
 * @param missing for a squad's incident, what each of those agents owes or has lost
 */
public record IncidentBasis(
    String rule, String place, long atMs, List<String> agents, List<Gap> missing) {
  static final int MOST_NAMED = 50;

  /** An agent's evidence that is missing from a time on, with {@link Missing#untilMs}. */
  public record Gap(String agent, Missing.Cause cause, long sinceMs, long untilMs) {
    public Optional<Remedy> remedy(long nowMs) {
      return Remedy.of(cause, nowMs - sinceMs);
    }

    private boolean follows(Gap other) {
      return agent.equals(other.agent)
          && Comparator.comparingLong(Gap::sinceMs).thenComparing(Gap::cause).compare(this, other)
              > 0;
    }
  }

  /** The record and the agents whose events it names; for limits, the offender first. */
  static IncidentBasis ofEvents(Names names, Verdict record) {
    IntStream offender =
        record.rule() == Verdict.LIMITS ? IntStream.of(record.place()) : IntStream.empty();
    IntStream agents =
        IntStream.concat(offender, record.events().stream().mapToInt(EventRange::agent));
    return of(names, record, first(agents.mapToObj(names::agent)), List.of());
  }

  static IncidentBasis ofGaps(Names names, Verdict record, List<Missing> missing) {
    List<Gap> gaps =
        onePerAgent(
            missing.stream()
                .map(
                    one ->
                        new Gap(
                            names.agent(one.agent()), one.cause(), one.sinceMs(), one.untilMs())));
    return of(names, record, gaps.stream().map(Gap::agent).toList(), gaps);
  }

  private static IncidentBasis of(
      Names names, Verdict record, List<String> agents, List<Gap> gaps) {
    // A record's missing entries are those of its last window.
    long atMs = gaps.isEmpty() ? record.fromMs() : record.toMs() - 1;
    return new IncidentBasis(
        names.rule(record.rule()), names.place(record.rule(), record.place()), atMs, agents, gaps);
  }

  /** The same verdict, with the other's agents too. */
  IncidentBasis plus(IncidentBasis other) {
    return agents.containsAll(other.agents) && other.missing.isEmpty()
        ? this
        : new IncidentBasis(
            rule,
            place,
            atMs,
            first(Stream.concat(agents.stream(), other.agents.stream())),
            onePerAgent(Stream.concat(missing.stream(), other.missing.stream())));
  }

  /**
   * If the other has a later gap of one of these agents: with that gap, and the other's verdict.
   */
  IncidentBasis withLaterGapsOf(IncidentBasis other) {
    List<Gap> latest =
        missing.stream()
            .map(
                held ->
                    other.missing.stream().filter(gap -> gap.follows(held)).findAny().orElse(held))
            .toList();
    return latest.equals(missing)
        ? this
        : new IncidentBasis(other.rule, other.place, other.atMs, agents, latest);
  }

  /** The same gaps, with the other's agents after its own. */
  IncidentBasis withAgentsOf(IncidentBasis other) {
    return new IncidentBasis(
        rule, place, atMs, first(Stream.concat(agents.stream(), other.agents.stream())), missing);
  }

  IncidentBasis withOnlyMissingAgents() {
    return new IncidentBasis(rule, place, atMs, missing.stream().map(Gap::agent).toList(), missing);
  }

  IncidentBasis at(long timeMs) {
    return new IncidentBasis(rule, place, timeMs, agents, missing);
  }

  private static List<String> first(Stream<String> agents) {
    return agents.distinct().limit(MOST_NAMED).toList();
  }

  private static List<Gap> onePerAgent(Stream<Gap> gaps) {
    Map<String, Gap> byAgent = new LinkedHashMap<>();
    gaps.forEach(
        gap ->
            byAgent.merge(
                gap.agent(),
                gap,
                (first, _) ->
                    new Gap(
                        first.agent,
                        first.cause,
                        first.sinceMs,
                        Math.max(first.untilMs, gap.untilMs))));
    return byAgent.values().stream().limit(MOST_NAMED).toList();
  }

  void addTo(ObjectNode json) {
    agents.forEach(json.putArray("agents")::add);
    ArrayNode gaps = json.putArray("missing");
    for (Gap gap : missing) {
      ObjectNode entry =
          gaps.addObject()
              .put("agent", gap.agent())
              .put("cause", Json.word(gap.cause()))
              .put("since", Times.format(gap.sinceMs()));
      if (gap.untilMs() != Missing.UNTOLD) {
        entry.put("until", Times.format(gap.untilMs()));
      }
    }
    if (!rule.isEmpty()) {
      json.putObject("explain").put("rule", rule).put("place", place).put("at", Times.format(atMs));
    }
  }
}
