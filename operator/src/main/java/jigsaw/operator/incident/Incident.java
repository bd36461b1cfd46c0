package jigsaw.operator.incident;

import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.SummedZone;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import tools.jackson.databind.node.ObjectNode;

/**
 * One continuing matter for an operator. Its id follows from the feed, so every node gives the
 * same.
 *
 * @param rule empty where the matter is a squad's
 * @param place the place, the agent or the squad
 * @param shard for a squad's matter, the shard that found it; otherwise 0
 * @param firstRegions those of the agents in its first record, which never change
 * @param regions those of the agents in all its records
 * @param possibleRegions the rest of its {@link Audience}
 */
public record Incident(
    String id,
    Kind kind,
    String rule,
    String place,
    int shard,
    List<String> firstRegions,
    List<String> regions,
    List<String> possibleRegions,
    long fromMs,
    long toMs,
    IncidentBasis grounds,
    Covered covered,
    Course course) {
  private static final int ID_DIGITS = 12;
  private static final int AGENTS_IN_SUMMARY = 5;

  /** What the matter is. */
  public enum Kind {
    /** Violations at one place with no lasting Clear between them. */
    BREACH,
    /** An agent's limits Violations that lie close together. */
    LIMITS,
    /** Clears of one place that were proved wrong. */
    CONTRADICTION,
    /** Unknowns at risk that wait for a squad's agents. */
    BLOCKED,
    /** Unknowns at risk that a squad's lost evidence leaves undecided, and Clears that it marks. */
    LOST,
    /** Windows of one place that the log does not break, but the world within the tolerance may. */
    TOO_CLOSE,
    /** Windows of one place that are broken if a parked agent has stayed, as it promised. */
    PARKED;

    /** Whether it alerts at once, as critical. The others alert only once they are old. */
    public boolean isCritical() {
      return isProved() || this == PARKED;
    }

    /** Whether the log proves that something is wrong. */
    public boolean isProved() {
      return this == BREACH || this == LIMITS || this == CONTRADICTION;
    }

    /** Whether only evidence ends it. The others end when an operator acknowledges them. */
    public boolean resolves() {
      return this == BREACH || this == BLOCKED || this == TOO_CLOSE;
    }
  }

  static Incident opened(
      Kind kind,
      String rule,
      String place,
      List<String> regions,
      long fromMs,
      long toMs,
      IncidentBasis grounds,
      long foundMs) {
    String id = idOf(kind, rule, place, fromMs);
    Course course = Course.foundAt(foundMs);
    return new Incident(
        id,
        kind,
        rule,
        place,
        0,
        regions,
        regions,
        List.of(),
        fromMs,
        toMs,
        grounds,
        Covered.NOTHING,
        course);
  }

  /** The same as one shard's part of a squad's incident, with an id of its own. */
  Incident foundBy(int finder) {
    return renamed(finder == 0 ? id : idOf(new ByteWriter().text(id).varint(finder)), finder);
  }

  /** The id that a part of this one would have had by itself, or another if that has been used. */
  String idOfPart(long partFromMs, Predicate<String> isUsed) {
    String plain = idOf(kind, rule, place, partFromMs);
    return plain.equals(id) || isUsed.test(plain)
        ? idOf(new ByteWriter().text(plain).text(id).varint(course.news().latest()))
        : plain;
  }

  private static String idOf(Kind kind, String rule, String place, long fromMs) {
    return idOf(new ByteWriter().choice(kind).text(rule).text(place).varint(fromMs));
  }

  /** This part of a whole as an incident by itself. */
  Incident splitOff(String own, long partFoundMs, long nowMs) {
    return renamed(own, shard).with(course.splitFrom(id, partFoundMs, nowMs));
  }

  /** The same with the id of a part that was found before it. */
  Incident foundAs(Incident first) {
    return renamed(first.id, shard).with(course.foundEarlier(first.foundMs()));
  }

  private Incident renamed(String own, int finder) {
    return new Incident(
        own,
        kind,
        rule,
        place,
        finder,
        firstRegions,
        regions,
        possibleRegions,
        fromMs,
        toMs,
        grounds,
        covered,
        course);
  }

  private static String idOf(ByteWriter identity) {
    return UUID.nameUUIDFromBytes(identity.toBytes())
        .toString()
        .replace("-", "")
        .substring(0, ID_DIGITS);
  }

  public static ObjectNode countByKind(List<Incident> incidents) {
    ObjectNode counts = Json.MAPPER.createObjectNode();
    for (Kind kind : Kind.values()) {
      counts.put(Json.word(kind), incidents.stream().filter(one -> one.kind == kind).count());
    }
    return counts;
  }

  public long foundMs() {
    return course.foundMs();
  }

  public long resolvedMs() {
    return course.resolvedMs();
  }

  public long waitedMs() {
    return course.waitedMs();
  }

  public boolean isMerged() {
    return !course.mergedInto().isEmpty();
  }

  /** Whether it is a breach that has not ended, though its place is Clear up to a later time. */
  public boolean isBreachOpenBefore(long clearedToMs) {
    return kind() == Kind.BREACH && resolvedMs() == 0 && clearedToMs > toMs();
  }

  /** Whether it is critical or has marked a Clear, so that its page waits for no other. */
  public boolean isUrgent() {
    return kind.isCritical() || (kind == Kind.LOST && !covered.timesByMatter().isEmpty());
  }

  boolean isOfSquad() {
    return rule.isEmpty();
  }

  List<String> ruleAndPlace() {
    return List.of(rule, place);
  }

  boolean isNear(Incident other, long gapMs) {
    return fromMs <= other.toMs + gapMs && other.fromMs <= toMs + gapMs;
  }

  boolean lacksAgentsOf(Incident other) {
    return grounds.plus(other.grounds).agents().size() > grounds.agents().size();
  }

  /**
   * With the other's later losses of the same agents, which no note from before them covers. They
   * take no number, so that a node which reads the feed again counts as the notes' writers did.
   */
  Incident withLossesOf(Incident other) {
    IncidentBasis later = kind == Kind.LOST ? grounds.withLaterGapsOf(other.grounds) : grounds;
    return later.equals(grounds)
        ? this
        : on(later).with(course.renewedAt(other.course.newsMs(), course.news()));
  }

  public boolean involves(String agent) {
    return grounds.agents().contains(agent) || (kind == Kind.LIMITS && place.equals(agent));
  }

  /** One that names no region is everybody's concern. */
  public boolean concerns(List<String> someRegions) {
    return regions.isEmpty()
        || !Collections.disjoint(regions, someRegions)
        || !Collections.disjoint(possibleRegions, someRegions);
  }

  /** What it is about. Incidents of one subject follow each other in time. */
  List<Object> subject() {
    return List.of(kind, rule, place, shard);
  }

  Incident over(long newFromMs, long newToMs) {
    return new Incident(
        id,
        kind,
        rule,
        place,
        shard,
        firstRegions,
        regions,
        possibleRegions,
        newFromMs,
        newToMs,
        grounds,
        covered.within(newFromMs, newToMs),
        course);
  }

  Incident including(Incident other) {
    return new Incident(
        id,
        kind,
        rule,
        place,
        shard,
        firstRegions,
        union(regions, other.regions),
        union(possibleRegions, other.possibleRegions),
        Math.min(fromMs, other.fromMs),
        Math.max(toMs, other.toMs),
        grounds.plus(other.grounds),
        covered.plus(other.covered),
        course);
  }

  private static List<String> union(List<String> some, List<String> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().sorted().toList();
  }

  Incident covering(Covered evidence, List<String> newPossibleRegions) {
    return new Incident(
        id,
        kind,
        rule,
        place,
        shard,
        firstRegions,
        regions,
        newPossibleRegions,
        fromMs,
        toMs,
        grounds,
        evidence,
        course);
  }

  /** The same, explained by the other's verdict and with its agents first. */
  Incident ledBy(Incident latest) {
    return on(latest.grounds.plus(grounds));
  }

  Incident on(IncidentBasis newGrounds) {
    return new Incident(
        id,
        kind,
        rule,
        place,
        shard,
        firstRegions,
        regions,
        possibleRegions,
        fromMs,
        toMs,
        newGrounds,
        covered,
        course);
  }

  Incident resolvedAt(long timeMs) {
    return with(course.resolvedAt(timeMs));
  }

  Incident having(long waitMs) {
    return with(course.having(waitMs));
  }

  Incident renewedAt(long timeMs, NewsClock clock) {
    return with(course.renewedAt(timeMs, course.news().next(clock.leastNumberAt(timeMs))));
  }

  Incident recurredAt(long timeMs, NewsClock clock, boolean afterClear) {
    return with(course.recurredAt(timeMs, clock, afterClear));
  }

  Incident mergedInto(Incident whole, long timeMs) {
    return with(course.mergedInto(whole.id, timeMs));
  }

  Incident withNotesOf(Incident part) {
    return with(course.withNotesOf(part.id, part.course));
  }

  Incident with(Course next) {
    return new Incident(
        id,
        kind,
        rule,
        place,
        shard,
        firstRegions,
        regions,
        possibleRegions,
        fromMs,
        toMs,
        grounds,
        covered,
        next);
  }

  /** One line for a person. */
  public String summary() {
    String since = Times.format(fromMs);
    boolean summed = isOfSquad() && SummedZone.isDelegate(place);
    String squad =
        summed
            ? "region " + SummedZone.regionOf(place)
            : GatewayParty.gatewayOf(place).map(name -> "the gateway " + name).orElse(place);
    String matter =
        switch (kind) {
          case BREACH -> "Rule %s is broken at %s from %s".formatted(rule, place, since);
          case LIMITS -> "Agent %s broke its own limits from %s".formatted(place, since);
          case CONTRADICTION ->
              "A Clear of %s at %s from %s was proved wrong".formatted(rule, place, since);
          case BLOCKED -> "Verdicts at risk from %s wait for agents of %s".formatted(since, squad);
          case LOST ->
              "Verdicts at risk from %s stay in doubt: %s lost evidence".formatted(since, squad);
          case TOO_CLOSE ->
              "Rule %s may be broken at %s from %s: it is too close to call"
                  .formatted(rule, place, since);
          case PARKED ->
              "Rule %s is broken at %s from %s, unless a parked agent has left unheard"
                  .formatted(rule, place, since);
        };
    if (summed) {
      matter += ", at a zone that spans regions";
    }
    if (course.renewedMs() > foundMs()) {
      matter += ", and again at " + Times.format(againMs());
    }
    List<String> agents = grounds.agents();
    if (kind == Kind.LIMITS || summed || agents.isEmpty()) {
      return matter;
    }
    return "%s (%s)".formatted(matter, someOf(agents));
  }

  /** When a breach happened again, which may be long before that was found. */
  private long againMs() {
    long latestMs =
        covered.findings().stream()
            .mapToLong(Covered.Finding::fromMs)
            .reduce(grounds.atMs(), Math::max);
    return kind == Kind.BREACH && latestMs > fromMs ? latestMs : course.renewedMs();
  }

  static String someOf(List<String> agents) {
    return agents.stream().limit(AGENTS_IN_SUMMARY).collect(Collectors.joining(", "))
        + (agents.size() > AGENTS_IN_SUMMARY ? " and more" : "");
  }

  public ObjectNode toJson() {
    ObjectNode json = Json.MAPPER.createObjectNode().put("id", id).put("kind", Json.word(kind));
    if (isOfSquad()) {
      json.put("squad", place);
      GatewayParty.gatewayOf(place).ifPresent(name -> json.put("gateway", name));
    } else {
      json.put("rule", rule).put("place", place);
    }
    regions.forEach(json.putArray("regions")::add);
    grounds.addTo(json);
    json.put("from", Times.format(fromMs))
        .put("to", Times.format(toMs))
        .put("found", Times.format(foundMs()));
    if (course.renewedMs() > foundMs()) {
      json.put("renewed", Times.format(course.renewedMs()));
    }
    if (isMerged()) {
      json.put("merged_into", course.mergedInto());
    }
    return json.put("resolved", resolvedMs() == 0 ? null : Times.format(resolvedMs()))
        .put("summary", summary());
  }
}
