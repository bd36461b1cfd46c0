package jigsaw.operator.incident;

import java.util.List;
import java.util.UUID;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.Json;
import jigsaw.files.Times;
import tools.jackson.databind.node.ObjectNode;

/**
 * One continuing matter for an operator. Its id follows from the feed, so every node gives the
 * same.
 *
 * @param rule empty where the matter is a squad's
 * @param place the place, the agent or the squad
 * @param regions those of the agents in its first record
 * @param foundMs when the shard decided its first record
 * @param resolvedMs when evidence ended it, or 0. Missing evidence ends nothing
 * @param waitedMs for a squad, the longest that a verdict at risk has waited for it
 */
public record Incident(
    String id,
    Kind kind,
    String rule,
    String place,
    List<String> regions,
    long fromMs,
    long toMs,
    long foundMs,
    long resolvedMs,
    long waitedMs) {
  private static final int ID_DIGITS = 12;

  /** What the matter is. */
  public enum Kind {
    /** Violations at one place with no Clear between them. */
    BREACH,
    /** An agent's limits Violations in consecutive windows. */
    LIMITS,
    /** Clears of one place that were proved wrong. */
    CONTRADICTION,
    /** Unknowns at risk that wait for a squad's agents. */
    BLOCKED,
    /** Unknowns at risk that a squad's lost evidence leaves undecided for good. */
    LOST;

    /** Whether evidence can end it. The others end when an operator acknowledges them. */
    public boolean resolves() {
      return this == BREACH || this == BLOCKED;
    }
  }

  static Incident opened(
      Kind kind,
      String rule,
      String place,
      List<String> regions,
      long fromMs,
      long toMs,
      long foundMs) {
    byte[] identity = new ByteWriter().choice(kind).text(rule).text(place).varint(fromMs).toBytes();
    String id =
        UUID.nameUUIDFromBytes(identity).toString().replace("-", "").substring(0, ID_DIGITS);
    return new Incident(id, kind, rule, place, regions, fromMs, toMs, foundMs, 0, 0);
  }

  Incident over(long newFromMs, long newToMs) {
    return new Incident(
        id, kind, rule, place, regions, newFromMs, newToMs, foundMs, resolvedMs, waitedMs);
  }

  Incident including(Verdict record) {
    return over(Math.min(fromMs, record.fromMs()), Math.max(toMs, record.toMs()));
  }

  Incident resolvedAt(long timeMs) {
    return new Incident(id, kind, rule, place, regions, fromMs, toMs, foundMs, timeMs, waitedMs);
  }

  Incident having(long waitMs) {
    return new Incident(
        id,
        kind,
        rule,
        place,
        regions,
        fromMs,
        toMs,
        foundMs,
        resolvedMs,
        Math.max(waitedMs, waitMs));
  }

  /** One line for a person. */
  public String summary() {
    String since = Times.format(fromMs);
    return switch (kind) {
      case BREACH -> "Rule %s is broken at %s from %s".formatted(rule, place, since);
      case LIMITS -> "Agent %s broke its own limits from %s".formatted(place, since);
      case CONTRADICTION ->
          "A Clear of %s at %s from %s was proved wrong".formatted(rule, place, since);
      case BLOCKED -> "Verdicts at risk from %s wait for agents of %s".formatted(since, place);
      case LOST ->
          "Verdicts at risk from %s stay Unknown: %s lost evidence".formatted(since, place);
    };
  }

  public ObjectNode toJson() {
    ObjectNode json = Json.MAPPER.createObjectNode().put("id", id).put("kind", Json.word(kind));
    if (rule.isEmpty()) {
      json.put("squad", place);
    } else {
      json.put("rule", rule).put("place", place);
    }
    regions.forEach(json.putArray("regions")::add);
    json.put("from", Times.format(fromMs))
        .put("to", Times.format(toMs))
        .put("found", Times.format(foundMs));
    return json.put("resolved", resolvedMs == 0 ? null : Times.format(resolvedMs))
        .put("summary", summary());
  }

  void write(ByteWriter out) {
    out.text(id).choice(kind).text(rule).text(place).list(regions, (region, to) -> to.text(region));
    out.varint(fromMs).varint(toMs).varint(foundMs).varint(resolvedMs).varint(waitedMs);
  }

  static Incident read(ByteReader in) {
    return new Incident(
        in.text(),
        in.choice(Kind.values()),
        in.text(),
        in.text(),
        in.list(ByteReader::text),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint());
  }
}
