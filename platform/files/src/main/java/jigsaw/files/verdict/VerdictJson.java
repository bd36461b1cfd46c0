package jigsaw.files.verdict;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Awaited;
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
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The verdict record as users' programs see it. Thread-safe. */
public final class VerdictJson {
  /** The place of a roll-up, written as null. */
  public static final int ALL_PLACES = -1;

  /** The rule of the whole mission's roll-up, written as null. */
  public static final int ALL_RULES = -2;

  /** A record, with its position in the feed if it came from there. */
  public record Line(Verdict verdict, @Nullable String cursor) {}

  private static final String UNAVAILABLE = "unavailable";
  private static final int MOST_BLOCKER_TEXTS = 16_384;

  private final Map<Missing, SerializedString> blockerTexts = new ConcurrentHashMap<>();
  private final Mission mission;
  private final Names names;

  public VerdictJson(Mission mission) {
    this(mission, new Names(mission));
  }

  VerdictJson(Mission mission, Names names) {
    this.mission = mission;
    this.names = names;
  }

  /** The same records for a person. It costs nothing to make. */
  public VerdictText text() {
    return new VerdictText(mission, names);
  }

  public Mission mission() {
    return mission;
  }

  public static String answerOf(Verdict verdict) {
    return verdict.isUnavailable() ? UNAVAILABLE : Json.word(verdict.answer());
  }

  /** Writes the field {@code evidence}, or the flag that stands in its place. */
  public static void writeEvidence(Verdict verdict, JsonGenerator out) {
    if (verdict.isEvidenceUnavailable()) {
      out.writeBooleanProperty(UNAVAILABLE, true);
    } else {
      out.writeStringProperty("evidence", Json.word(verdict.shownEvidence()));
    }
  }

  /** See {@link Verdict#isEvidenceUnavailable}. */
  public static boolean isEvidenceUnavailable(JsonNode record) {
    return record.path(UNAVAILABLE).asBoolean(false) && !record.has("evidence");
  }

  public String ruleName(int rule) {
    return names.rule(rule);
  }

  public String placeName(int rule, int place) {
    return names.place(rule, place);
  }

  /** The record as one line, without its line break. */
  public String write(Verdict verdict, @Nullable String cursor) {
    return new String(bytesOf(verdict, cursor), StandardCharsets.UTF_8);
  }

  /** The same in UTF-8. */
  public byte[] bytesOf(Verdict verdict, @Nullable String cursor) {
    return Json.bytesOf(out -> write(verdict, cursor, out));
  }

  public ObjectNode toJson(Verdict verdict, @Nullable String cursor) {
    return (ObjectNode) Json.MAPPER.readTree(bytesOf(verdict, cursor));
  }

  private void write(Verdict verdict, @Nullable String cursor, JsonGenerator out) {
    writeSubject(verdict.subject(), out.writeStartObject());
    out.writeStringProperty("answer", answerOf(verdict));
    writeEvidence(verdict, out);
    if (verdict.rule() != Verdict.LIMITS) {
      out.writeStringProperty("scope", Json.word(scopeOf(verdict.rule())));
      if (verdict.place() != ALL_PLACES) {
        Span span = mission.rules().get(verdict.rule()).places().get(verdict.place()).span();
        out.writeNumberProperty("version", mission.versionOf(span.changeNumber()));
        List<String> permits =
            mission
                .rules()
                .get(verdict.rule())
                .permitsBearingOn(verdict.place(), verdict.fromMs(), verdict.toMs());
        if (!permits.isEmpty()) {
          out.writeArrayPropertyStart("permits");
          permits.forEach(out::writeString);
          out.writeEndArray();
        }
      }
    }
    if (verdict.answer() == Answer.UNKNOWN) {
      out.writeBooleanProperty("at_risk", verdict.atRisk());
    }
    if (verdict.awaits() != null && !verdict.isEvidenceUnavailable()) {
      out.writeStringProperty("awaits", Json.word(verdict.awaits()));
    }
    if (verdict.contradicted()) {
      out.writeBooleanProperty("contradicted", true);
    }
    if (verdict.broke() != null) {
      out.writeStringProperty("broke", Json.word(verdict.broke()));
    }
    out.writeArrayPropertyStart("events");
    for (EventRange range : verdict.events()) {
      writeAgent(range.agent(), out.writeStartObject());
      out.writeNumberProperty("first", range.first()).writeNumberProperty("last", range.last());
      out.writeEndObject();
    }
    out.writeEndArray().writeArrayPropertyStart("missing");
    for (Missing entry : verdict.missing()) {
      out.writeRawValue(textOf(entry));
    }
    out.writeEndArray();
    if (!verdict.contradicts().isEmpty()) {
      out.writeArrayPropertyStart("contradicts");
      for (Verdict.Subject subject : verdict.contradicts()) {
        writeSubject(subject, out.writeStartObject());
        out.writeEndObject();
      }
      out.writeEndArray();
    }
    if (cursor != null) {
      out.writeStringProperty("cursor", cursor);
    }
    out.writeEndObject();
  }

  /** Neighbouring records name the same blockers, which are most of a feed's text. */
  private SerializedString textOf(Missing entry) {
    SerializedString text = blockerTexts.get(entry);
    if (text == null) {
      if (blockerTexts.size() >= MOST_BLOCKER_TEXTS) {
        blockerTexts.clear();
      }
      text = new SerializedString(new String(bytesOf(entry), StandardCharsets.UTF_8));
      blockerTexts.put(entry, text);
    }
    return text;
  }

  public ObjectNode toJson(Missing missing) {
    return (ObjectNode) Json.MAPPER.readTree(bytesOf(missing));
  }

  private byte[] bytesOf(Missing missing) {
    return Json.bytesOf(
        out -> {
          writeAgent(missing.agent(), out.writeStartObject());
          out.writeNumberProperty("first", missing.first());
          if (missing.last() == Missing.OPEN) {
            out.writeNullProperty("last");
          } else {
            out.writeNumberProperty("last", missing.last());
          }
          out.writeStringProperty("since", Times.format(missing.sinceMs()));
          out.writeStringProperty("cause", Json.word(missing.cause()));
          if (missing.inPart()) {
            out.writeBooleanProperty("in_part", true);
          }
          if (missing.untilMs() != Missing.UNTOLD) {
            out.writeStringProperty("until", Times.format(missing.untilMs()));
          }
          out.writeEndObject();
        });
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
            json.has("awaits") && json.path("answer").asString("").equals(UNAVAILABLE)
                ? Answer.UNKNOWN
                : readWord(json, "answer", Answer.values()),
            isEvidenceUnavailable(json)
                ? Evidence.INCOMPLETE
                : readWord(json, "evidence", Evidence.values()),
            json.path("events").valueStream().map(this::readRange).toList(),
            json.path("missing").valueStream().map(this::readMissing).toList(),
            json.path("at_risk").asBoolean(false),
            json.path("contradicted").asBoolean(false),
            json.hasNonNull("broke") ? readWord(json, "broke", Limit.values()) : null,
            json.path("contradicts").valueStream().map(this::readSubject).toList(),
            json.hasNonNull("awaits") ? readWord(json, "awaits", Awaited.values()) : null);
    return new Line(
        isEvidenceUnavailable(json) ? verdict.asUnavailable() : verdict,
        json.hasNonNull("cursor") ? json.get("cursor").asString() : null);
  }

  public Missing readMissing(JsonNode json) {
    return new Missing(
        readAgent(json),
        json.required("first").asLong(),
        json.hasNonNull("last") ? json.get("last").asLong() : Missing.OPEN,
        Times.parse(json.required("since").asString()),
        readWord(json, "cause", Missing.Cause.values()),
        json.hasNonNull("until") ? Times.parse(json.get("until").asString()) : Missing.UNTOLD,
        json.path("in_part").asBoolean(false));
  }

  /** The whole mission's verdict rests on reach as soon as one rule's does. */
  private RuleSpec.Scope scopeOf(int rule) {
    if (rule != ALL_RULES) {
      return mission.rules().get(rule).scope();
    }
    boolean reach = mission.rules().stream().anyMatch(each -> each.scope() == RuleSpec.Scope.REACH);
    return reach ? RuleSpec.Scope.REACH : RuleSpec.Scope.FLEET;
  }

  private void writeSubject(Verdict.Subject about, JsonGenerator out) {
    out.writeStringProperty("rule", about.rule() == ALL_RULES ? null : names.rule(about.rule()));
    out.writeStringProperty(
        "place", about.place() == ALL_PLACES ? null : names.place(about.rule(), about.place()));
    out.writeStringProperty("from", Times.format(about.fromMs()));
    out.writeStringProperty("to", Times.format(about.toMs()));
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
  private void writeAgent(int agent, JsonGenerator out) {
    out.writeStringProperty("agent", names.agent(agent));
    if (mission.logNumber(agent) != 1) {
      out.writeNumberProperty("log", mission.logNumber(agent));
    }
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
