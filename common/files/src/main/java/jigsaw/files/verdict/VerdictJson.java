package jigsaw.files.verdict;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.text.JsonLines;
import jigsaw.files.text.Times;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** The verdict record as users' programs see it. Thread-safe. */
public final class VerdictJson {
  /** The place of a roll-up, written as null. */
  public static final int ALL_PLACES = -1;

  /** The rule of the whole mission's roll-up, written as null. */
  public static final int ALL_RULES = -2;

  /** A record, with its position in the feed if it came from there. */
  public record Line(Verdict verdict, @Nullable String cursor) {}

  private static final int MOST_BLOCKER_TEXTS = 16_384;

  private final Map<Missing, RawValue> blockerTexts = new ConcurrentHashMap<>();
  private final Mission mission;
  private final Names names;

  public VerdictJson(Mission mission) {
    this.mission = mission;
    this.names = new Names(mission);
  }

  public Mission mission() {
    return mission;
  }

  public String ruleName(int rule) {
    return names.rule(rule);
  }

  public String placeName(int rule, int place) {
    return names.place(rule, place);
  }

  /** The record as one line, without its line break. */
  public String write(Verdict verdict, @Nullable String cursor) {
    return toJson(verdict, cursor, (list, entry) -> list.addRawValue(textOf(entry))).toString();
  }

  public ObjectNode toJson(Verdict verdict, @Nullable String cursor) {
    return toJson(verdict, cursor, (list, entry) -> list.add(toJson(entry)));
  }

  /** Neighbouring records name the same blockers, which are most of a feed's text. */
  private RawValue textOf(Missing entry) {
    if (blockerTexts.size() >= MOST_BLOCKER_TEXTS) {
      blockerTexts.clear();
    }
    return blockerTexts.computeIfAbsent(entry, _ -> new RawValue(toJson(entry).toString()));
  }

  private ObjectNode toJson(
      Verdict verdict, @Nullable String cursor, BiConsumer<ArrayNode, Missing> addMissing) {
    ObjectNode json = toJson(verdict.subject());
    json.put("answer", Json.word(verdict.answer())).put("evidence", Json.word(verdict.evidence()));
    if (verdict.rule() != Verdict.LIMITS) {
      json.put("scope", Json.word(scopeOf(verdict.rule())));
      if (verdict.place() != ALL_PLACES) {
        Span span = mission.rules().get(verdict.rule()).places().get(verdict.place()).span();
        json.put("version", mission.versionOf(span.changeNumber()));
      }
    }
    if (verdict.answer() == Answer.UNKNOWN) {
      json.put("at_risk", verdict.atRisk());
    }
    if (verdict.contradicted()) {
      json.put("contradicted", true);
    }
    if (verdict.broke() != null) {
      json.put("broke", Json.word(verdict.broke()));
    }
    ArrayNode events = json.putArray("events");
    for (EventRange range : verdict.events()) {
      putAgent(events.addObject(), range.agent())
          .put("first", range.first())
          .put("last", range.last());
    }
    ArrayNode missing = json.putArray("missing");
    verdict.missing().forEach(entry -> addMissing.accept(missing, entry));
    if (!verdict.contradicts().isEmpty()) {
      ArrayNode contradicts = json.putArray("contradicts");
      verdict.contradicts().forEach(subject -> contradicts.add(toJson(subject)));
    }
    return cursor == null ? json : json.put("cursor", cursor);
  }

  public ObjectNode toJson(Missing missing) {
    ObjectNode json =
        putAgent(Json.MAPPER.createObjectNode(), missing.agent())
            .put("first", missing.first())
            .put("last", missing.last() == Missing.OPEN ? null : Long.valueOf(missing.last()))
            .put("since", Times.format(missing.sinceMs()))
            .put("cause", Json.word(missing.cause()));
    return missing.untilMs() == Missing.UNTOLD
        ? json
        : json.put("until", Times.format(missing.untilMs()));
  }

  /**
   * Reads one record.
   *
   * @throws IllegalArgumentException with the cause
   */
  public Line read(String line) {
    return JsonLines.parse(line, this::read);
  }

  public Line read(JsonNode json) {
    Verdict.Subject about = readSubject(json);
    Verdict verdict =
        new Verdict(
            about.rule(),
            about.place(),
            about.fromMs(),
            about.toMs(),
            readWord(json, "answer", Answer.values()),
            readWord(json, "evidence", Evidence.values()),
            json.path("events").valueStream().map(this::readRange).toList(),
            json.path("missing").valueStream().map(this::readMissing).toList(),
            json.path("at_risk").asBoolean(false),
            json.path("contradicted").asBoolean(false),
            json.hasNonNull("broke") ? readWord(json, "broke", Limit.values()) : null,
            json.path("contradicts").valueStream().map(this::readSubject).toList());
    return new Line(verdict, json.hasNonNull("cursor") ? json.get("cursor").asString() : null);
  }

  public Missing readMissing(JsonNode json) {
    return new Missing(
        readAgent(json),
        json.required("first").asLong(),
        json.hasNonNull("last") ? json.get("last").asLong() : Missing.OPEN,
        Times.parse(json.required("since").asString()),
        readWord(json, "cause", Missing.Cause.values()),
        json.hasNonNull("until") ? Times.parse(json.get("until").asString()) : Missing.UNTOLD);
  }

  /** The whole mission's verdict rests on reach as soon as one rule's does. */
  private RuleSpec.Scope scopeOf(int rule) {
    if (rule != ALL_RULES) {
      return mission.rules().get(rule).scope();
    }
    boolean reach = mission.rules().stream().anyMatch(each -> each.scope() == RuleSpec.Scope.REACH);
    return reach ? RuleSpec.Scope.REACH : RuleSpec.Scope.FLEET;
  }

  private ObjectNode toJson(Verdict.Subject about) {
    return Json.MAPPER
        .createObjectNode()
        .put("rule", about.rule() == ALL_RULES ? null : names.rule(about.rule()))
        .put("place", about.place() == ALL_PLACES ? null : names.place(about.rule(), about.place()))
        .put("from", Times.format(about.fromMs()))
        .put("to", Times.format(about.toMs()));
  }

  private Verdict.Subject readSubject(JsonNode json) {
    JsonNode ruleName = json.required("rule");
    long fromMs = Times.parse(json.required("from").asString());
    long toMs = Times.parse(json.required("to").asString());
    if (ruleName.isNull() || !json.hasNonNull("place")) {
      int rule = ruleName.isNull() ? ALL_RULES : names.ruleNamed(ruleName.asString());
      return new Verdict.Subject(rule, ALL_PLACES, fromMs, toMs);
    }
    return names.subjectNamed(ruleName.asString(), json.get("place").asString(), fromMs, toMs);
  }

  /** Numbers start again when an agent is enrolled again, so later logs say which they are. */
  private ObjectNode putAgent(ObjectNode json, int agent) {
    json.put("agent", names.agent(agent));
    return mission.logNumber(agent) == 1 ? json : json.put("log", mission.logNumber(agent));
  }

  private int readAgent(JsonNode json) {
    return names.logNamed(json.required("agent").asString(), json.path("log").asInt(1));
  }

  private EventRange readRange(JsonNode json) {
    return new EventRange(
        readAgent(json), json.required("first").asLong(), json.required("last").asLong());
  }

  private static <E extends Enum<E>> E readWord(JsonNode json, String key, E[] constants) {
    return Json.constant(constants, json.required(key).asString(), key);
  }
}
