package jigsaw.files.verdict;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import jigsaw.core.filter.Narrowing;
import jigsaw.core.rule.RuleTypes;
import jigsaw.core.scope.WithheldMission;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Awaited;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import tools.jackson.databind.JsonNode;

/** Verdicts for a person: what broke, where, who, and what is awaited. Thread-safe. */
public final class VerdictText {
  private static final int MAX_LISTED = 8;
  private static final String INDENT = "\n    ";
  private static final Mission NO_MISSION =
      new Mission("", 1, 0, Mission.NO_END, 1000, 0, List.of(), List.of(), List.of());

  private final Mission mission;
  private final Names names;

  public VerdictText(Mission mission) {
    this(mission, Names.withStrangers(mission));
  }

  VerdictText(Mission mission, Names names) {
    this.mission = mission;
    this.names = names;
  }

  /**
   * A record as a node gave it. Of what the mission lacks, it tells no more than the record does.
   */
  public String describe(JsonNode record) {
    return describe(new VerdictJson(mission, names).read(record).verdict());
  }

  /** An entry of a record's {@code missing}, which needs no mission. */
  public static String describeMissing(JsonNode entry) {
    VerdictText text = new VerdictText(NO_MISSION);
    return text.describe(new VerdictJson(NO_MISSION, text.names).readMissing(entry));
  }

  /** A headline and indented details, without a final line break. */
  public String describe(Verdict verdict) {
    String answer =
        verdict.contradicted() && !isBrokenRollup(verdict)
            ? "CONTRADICTED"
            : VerdictJson.answerOf(verdict).toUpperCase(Locale.ROOT);
    StringBuilder text =
        new StringBuilder(String.format("%-9s  %s", answer, describe(verdict.subject())));
    String meaning = meaning(verdict);
    if (!meaning.isEmpty()) {
      text.append(INDENT).append(meaning);
    }
    if (verdict.rule() >= 0 && verdict.place() >= 0) {
      addTerms(verdict, text);
    }
    if (!verdict.events().isEmpty()) {
      text.append(INDENT).append("by ").append(list(verdict.events(), this::describe, ", "));
    }
    if (!verdict.contradicts().isEmpty()) {
      text.append(INDENT)
          .append(
              list(
                  verdict.contradicts(),
                  clear -> "contradicts the Clear of " + describe(clear),
                  INDENT));
    }
    if (!verdict.missing().isEmpty()) {
      text.append(INDENT).append(list(verdict.missing(), this::describe, INDENT));
    }
    if (verdict.isEvidenceUnavailable()) {
      text.append(INDENT).append("its region was taken over, and is gathering its evidence again");
    } else if (verdict.awaits() != null) {
      text.append(INDENT).append(describe(verdict.awaits()));
    }
    return text.toString();
  }

  private static boolean isBrokenRollup(Verdict verdict) {
    return verdict.answer() == Answer.VIOLATION && verdict.place() == VerdictJson.ALL_PLACES;
  }

  private void addTerms(Verdict verdict, StringBuilder text) {
    RuleSpec rule = mission.rules().get(verdict.rule());
    String terms = Narrowing.inWords(rule, rule.places().get(verdict.place()));
    if (!terms.isEmpty() && !verdict.isAllClear()) {
      text.append(INDENT).append("it applies ").append(terms);
    }
    List<String> permits = rule.permitsBearingOn(verdict.place(), verdict.fromMs(), verdict.toMs());
    if (!permits.isEmpty()) {
      text.append(INDENT).append("permits: ").append(String.join(", ", permits));
    }
  }

  private static String describe(Awaited awaits) {
    return switch (awaits) {
      case WINDOW_END -> "awaits the end of the window";
      case ORDER -> "awaits a change of the mission, or 'jigsaw cluster resume' after a restore";
      case ARCHIVE -> "awaits its old state, which is being read from the archive";
      case DECISION -> "awaits its turn to be decided";
      case TAKE_OVER -> "its region was taken over, and may have shown an answer before that";
      case NOTHING -> "awaits nothing more: the place has been removed";
      case OTHER_PLACES -> "a place of another region is undecided, and your agents could reach it";
      case PROOFS -> "you may have been shown a Violation here, which another region proved";
    };
  }

  /** The end of a sentence about lost evidence, or nothing. */
  public static String lasting(Missing missing) {
    return missing.untilMs() == Missing.UNTOLD
        ? ""
        : ", which leaves doubt until " + Times.format(missing.untilMs());
  }

  /** One blocker, and what is awaited from it or was lost. */
  public String describe(Missing missing) {
    String agent = logOf(missing.agent());
    String since = Times.format(missing.sinceMs());
    String awaits =
        "awaits "
            + agent
            + (missing.inPart() ? " some of " : " ")
            + (missing.last() == Missing.OPEN
                ? "from #" + missing.first()
                : numbers(missing.first(), missing.last()));
    return switch (missing.cause()) {
      case SILENT -> awaits + ": sealed through " + since;
      case REPLAYING -> awaits + ": replaying its backlog since " + since;
      case STRAYED -> awaits + ": beyond its limits since " + since + ", so it could be anywhere";
      case WRONG_DIGEST -> awaits + ": its marker after " + since + " does not match its events";
      case REVOKED_KEY -> awaits + ": only a revoked key has sealed it since " + since;
      case TWO_ACCOUNTS -> awaits + ": it gave two accounts of its log after " + since;
      case BLIND -> "lost: " + agent + " was blind from " + since + lasting(missing);
      case FOLDING -> "awaits the squad of " + agent + ": it is reading the past since " + since;
      case EXPIRED ->
          "lost: the evidence of " + agent + " up to #" + missing.last() + " has expired";
      case TOO_CLOSE ->
          "too close: " + agent + " " + numbers(missing.first(), missing.last()) + " from " + since;
      case NO_FIX -> "lost: " + agent + " had no fix from " + since + lasting(missing);

      case REGION_CLOCK -> "lost: the time of the region of " + agent + " was far off at " + since;
      case UNKNOWN_ACTION ->
          "lost: "
              + agent
              + " "
              + numbers(missing.first(), missing.last())
              + " looks like an action, but its type is not 'collect' or 'emit'";
      case STOOD_DOWN -> awaits + ": stood down while sealed only through " + since;
      case HISTORY_LOST -> awaits + ": unheard since " + since + ", and history was lost meanwhile";
      case PARKED -> awaits + ": parked, and the rule is broken if it has stayed since " + since;
      case DECLARED_LOST -> "lost: an operator gave up on " + agent + " from " + since;
    };
  }

  private String describe(Verdict.Subject about) {
    String what = about.rule() == VerdictJson.ALL_RULES ? mission.name() : names.rule(about.rule());
    if (about.place() != VerdictJson.ALL_PLACES) {
      what +=
          (about.rule() == Verdict.LIMITS ? " of " : " at ")
              + names.place(about.rule(), about.place());
    }
    String from = Times.format(about.fromMs());
    String to = Times.format(about.toMs());
    int clock = from.indexOf('T') + 1;
    return what
        + ", "
        + from
        + " to "
        + (to.regionMatches(0, from, 0, clock) ? to.substring(clock) : to);
  }

  private String describe(EventRange range) {
    return logOf(range.agent()) + " " + numbers(range.first(), range.last());
  }

  private String logOf(int agent) {
    String name = names.agent(agent);
    int log = names.logNumber(agent);
    return log > 1 || names.hasSeveralLogs(name) ? name + " (log " + log + ")" : name;
  }

  private String meaning(Verdict verdict) {
    if (verdict.contradicted() && verdict.place() == VerdictJson.ALL_PLACES) {
      return isBrokenRollup(verdict)
          ? "it contradicts a Clear, or includes a contradicted one"
          : "it includes a Clear that later evidence has contradicted";
    }
    if (verdict.contradicted() && verdict.answer() == Answer.VIOLATION) {
      return verdict.rule() >= 0 && mission.rules().get(verdict.rule()).isShortfall()
          ? "a shortfall, but evidence that came after it may make up the number"
          : "a Violation, which its region had shown as Clear before it was taken over";
    }
    if (verdict.contradicted()) {
      return verdict.events().isEmpty()
          ? "was Clear, until an agent beyond its limits brought a piece; see its limits Violation"
          : "was Clear, until a late record came: the rule is broken";
    }
    if (verdict.answer() == Answer.CLEAR && !verdict.isAllClear()) {
      if (verdict.missing().isEmpty()) {
        return "in question: it was given after machines went back to snapshots, and orders may be lost";
      }
      return verdict.missing().stream().allMatch(gap -> gap.cause() == Missing.Cause.EXPIRED)
          ? "in question: a late piece may break it, and the evidence that would tell has expired"
          : "in question: what came after this Clear leaves it in doubt";
    }
    if (verdict.answer() == Answer.UNKNOWN) {
      return verdict.atRisk()
          ? "at risk: what is missing could break the rule"
          : "not at risk: within their limits its blockers cannot break the rule";
    }
    if (!Names.isKnown(verdict.place())) {
      return verdict.broke() == null
          ? ""
          : "the limit that it broke: " + Json.word(verdict.broke());
    }
    if (verdict.broke() != null) {
      return breach(verdict.broke(), mission.agents().get(verdict.place()));
    }
    if (verdict.answer() == Answer.CLEAR || verdict.rule() < 0 || verdict.place() < 0) {
      return "";
    }
    RuleSpec rule = mission.rules().get(verdict.rule());
    PlaceSpec place = rule.places().get(verdict.place());
    return WithheldMission.isBare(place)
        ? ""
        : RuleTypes.of(rule).describeViolation(rule.asAt(place), place.limit());
  }

  private static String breach(Limit limit, AgentSpec agent) {
    return switch (limit) {
      case SPEED -> "it moved faster than its max_speed of " + agent.maxSpeedMps() + " m/s";
      case RANGE -> "it went beyond its range";
      case MAX_HEIGHT -> "it went above its max_height of " + agent.maxHeightM() + " m";
      case CLIMB -> "it rose or sank faster than its max_speed of " + agent.maxSpeedMps() + " m/s";
      case AREA -> "it left its area";
      case SENSOR_RANGE ->
          "it collected from beyond its sensor_range of " + agent.sensorRangeM() + " m";
      case KIND -> "it collected a kind that it does not carry";
      case MAX_EMIT -> "it emitted more than its max_emit of " + agent.maxEmit() + " in a window";
      case CLOCK -> "its clock ran backwards";
      case TWO_ACCOUNTS -> "it gave two accounts of one event or window";
      case STOOD_DOWN -> "it acted or flew while it was stood down";
      case RESUME_RADIUS -> "it was beyond the radius in which it was resumed";
      case RETIRED -> "it recorded an event after it was retired or declared lost";
      case OFF -> "it recorded an event while it had promised to be off";
    };
  }

  private static String numbers(long first, long last) {
    return "#" + first + (last == first ? "" : "-" + last);
  }

  private static <T> String list(List<T> items, Function<T, String> describe, String separator) {
    String shown =
        items.stream().limit(MAX_LISTED).map(describe).collect(Collectors.joining(separator));
    int more = items.size() - MAX_LISTED;
    return more > 0 ? shown + separator + "and " + more + " more" : shown;
  }
}
