package jigsaw.files.mission;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.rule.RuleSyntax;
import jigsaw.core.rule.RuleType;
import jigsaw.core.rule.RuleTypes;
import jigsaw.core.rule.Setting;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.HeightBand;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.core.spec.Step;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.text.Unicode;
import jigsaw.files.places.HeightsJson;
import jigsaw.files.places.HoursJson;
import jigsaw.files.places.PlaceChoices;
import jigsaw.files.places.PlacesReader;
import jigsaw.files.text.Durations;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.FileProblems;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import jigsaw.files.text.Values;
import jigsaw.files.text.YamlSection;
import tools.jackson.databind.JsonNode;

/** Reads the mission file and the files that it names. */
final class MissionReader {
  private static final List<RuleSyntax> RULE_TYPES =
      RuleTypes.ALL.stream().map(RuleType::syntax).toList();

  /** Areas are read as the places of a rule with no settings. */
  private static final RuleSyntax AREAS = new RuleSyntax("area", List.of(), "", 0, false);

  private static final long DEFAULT_WINDOW_MS = 10_000;
  private static final double DEFAULT_POSITION_ERROR_M = 30;
  private static final List<String> KEYS =
      List.of(
          "name",
          "version",
          "starts",
          "ends",
          "window",
          "position_error",
          ToleranceYaml.KEY,
          "roster",
          "areas",
          PermitsFile.KEY,
          "rules");

  private final FileProblems findings;
  private final YamlSection top;
  private final Map<String, YamlSection> ruleOfKind = new LinkedHashMap<>();
  private final Map<String, YamlSection> ruleOfTag = new LinkedHashMap<>();

  /** The key under which that rule names the tag. */
  private final Map<String, String> keyOfTag = new HashMap<>();

  private final Set<String> ruleNames = new HashSet<>();
  private final Map<String, YamlSection> sectionOfRule = new HashMap<>();
  private final Predicate<RuleSpec> isNew;

  MissionReader(Path file, Consumer<FileProblem> notes, Predicate<RuleSpec> isNew) {
    this.isNew = isNew;
    findings = new FileProblems(notes);
    top = YamlSection.parse(file, findings);
  }

  /** Refuses any file that does not lie beside the mission's. */
  MissionReader confined() {
    findings.confined = true;
    return this;
  }

  Mission read() {
    top.allowOnly(KEYS, "key");
    String name = top.required("name", Values::name, "");
    int version = top.optional("version", MissionReader::version, 1);
    long startsMs = top.required("starts", Times::parse, 0L);
    long endsMs = top.optional("ends", Times::parse, Mission.NO_END);
    if (endsMs <= startsMs) {
      top.error("ends", "the mission must end after it starts");
    }
    long windowMs = top.optional("window", Values::wholeSecondsMs, DEFAULT_WINDOW_MS);
    double errorM = top.optional("position_error", Values::metres, DEFAULT_POSITION_ERROR_M);
    Tolerance tolerance = ToleranceYaml.read(top);

    PlacesReader places = new PlacesReader(findings, startsMs, endsMs);
    List<RuleSpec> rules = new ArrayList<>();
    top.sections("rules").forEach(section -> rule(section, windowMs, places).ifPresent(rules::add));
    YamlSection ofAreas = top.section("areas");
    PlaceChoices choices = PlaceChoices.NONE;
    if (ofAreas != null) {
      ofAreas.allowOnly(
          Stream.concat(Stream.of("places"), PlaceChoices.KEYS.stream()).toList(), "key");
      ofAreas.require("places");
      choices = PlaceChoices.of(ofAreas);
    }
    Path areasFile = ofAreas == null ? top.file("areas") : ofAreas.file("places");
    List<PlaceSpec> areas =
        areasFile == null
            ? List.of()
            : places.read(areasFile, AREAS, PlacesReader.NO_LIMIT, choices.forAreas()).stream()
                .map(area -> area.inRegion(""))
                .toList();
    boolean areasSound =
        areasFile == null ? !top.mentions("areas") : !findings.anyErrorIn(areasFile);

    top.require("roster");
    Path rosterFile = top.file("roster");
    List<AgentSpec> agents = List.of();
    IntPredicate stored = _ -> false;
    if (rosterFile != null) {
      RosterReader roster =
          new RosterReader(rosterFile, findings, startsMs, areasSound ? areas : null);
      agents = roster.read();
      stored = roster::isStored;
      match("kind", Settings.KINDS, ruleOfKind, roster.lineOfKind(), rosterFile);
      match("tag", Settings.AGENTS, ruleOfTag, roster.lineOfTag(), rosterFile);
      roster.requireListed(ruleOfKind.keySet());
      roster.requireListed(ruleOfTag.keySet());
      refuseNamesForTags(agents, roster.lineOfTag().keySet());
      roster.requireRanges(ruleOfKind.keySet());
      places.refuseSwapped(agents);
      if (!findings.anyErrorIn(rosterFile)) {
        refuseUnmatchable(rules, agents);
      }
    }
    Path permitsFile = top.file(PermitsFile.KEY);
    findings.throwIfAny();
    List<RuleSpec> permitting =
        permitsFile == null ? rules : PermitsFile.read(permitsFile, rules, agents, findings);
    findings.throwIfAny();
    return new Mission(
            name,
            version,
            startsMs,
            endsMs,
            windowMs,
            errorM,
            agents,
            areas,
            List.copyOf(permitting))
        .withTolerance(tolerance)
        .withStored(stored);
  }

  private static RuleSyntax syntaxOf(String type) {
    for (RuleSyntax syntax : RULE_TYPES) {
      if (syntax.type().equalsIgnoreCase(type)) {
        return syntax;
      }
    }
    throw new IllegalArgumentException(
        Spelling.unknown(
            "rule type", type, RULE_TYPES.stream().map(RuleSyntax::type).distinct().toList()));
  }

  private Optional<RuleSpec> rule(YamlSection rule, long windowMs, PlacesReader places) {
    RuleSyntax usual = rule.optional("type", MissionReader::syntaxOf, AREAS);
    boolean typed = RULE_TYPES.contains(usual);
    Optional<RuleType> shortfall =
        RuleTypes.shortfallOf(usual.type())
            .filter(
                _ ->
                    rule.mentions(Settings.AT_LEAST)
                        || (rule.mentions(Settings.WHEN) && !rule.mentions(usual.limitKey())));
    RuleSyntax syntax = shortfall.map(RuleType::syntax).orElse(usual);
    if (shortfall.isPresent() && rule.mentions(usual.limitKey())) {
      rule.error(
          Settings.AT_LEAST,
          "a rule takes 'at_least' or '%s'; to have both, write two rules"
              .formatted(usual.limitKey()));
      return Optional.empty();
    }
    boolean mayTakeWhen =
        RuleTypes.shortfallOf(usual.type())
            .filter(other -> other.syntax().keys().contains(Settings.WHEN))
            .isPresent();
    if (mayTakeWhen && shortfall.isEmpty() && rule.mentions(Settings.WHEN)) {
      rule.error(
          Settings.WHEN, "'when' goes with 'at_least', and not with '" + usual.limitKey() + "'");
      return Optional.empty();
    }
    if (typed) {
      // So that a slip in spelling it gets a suggestion.
      Stream<String> least =
          RuleTypes.shortfallOf(usual.type()).map(_ -> Settings.AT_LEAST).stream();
      rule.allowOnly(
          Stream.of(syntax.keys().stream(), PlaceChoices.KEYS.stream(), least)
              .flatMap(keys -> keys)
              .distinct()
              .toList(),
          syntax.type() + " rule key");
    } else {
      rule.allowOnly(
          Stream.concat(
                  RULE_TYPES.stream().flatMap(each -> each.keys().stream()),
                  PlaceChoices.KEYS.stream())
              .distinct()
              .toList(),
          "rule key");
      rule.require("type");
    }
    String name = rule.required("name", this::newRuleName, "");
    if (!typed) {
      return Optional.empty();
    }
    RuleSpec.Scope scope =
        rule.optional(
            "scope",
            word -> Json.constant(RuleSpec.Scope.values(), word, "scope"),
            RuleSpec.Scope.REACH);
    Settings settings = narrowing(rule);
    for (Setting setting :
        Stream.concat(syntax.settings().stream(), Stream.of(Setting.SEVERITY)).toList()) {
      Optional<SettingValue> value = setting(rule, setting, windowMs);
      settings = value.isPresent() ? settings.with(setting.key(), value.get()) : settings;
    }
    long limit = PlacesReader.NO_LIMIT;
    if (syntax.hasLimit() && rule.mentions(syntax.limitKey())) {
      limit = rule.optional(syntax.limitKey(), text -> Values.integer(text, syntax.minLimit()), 1L);
    }
    rule.require("places");
    Path file = rule.file("places");
    List<PlaceSpec> rulePlaces =
        file == null ? List.of() : places.read(file, syntax, limit, PlaceChoices.of(rule));
    refuseAny(rule, syntax.limitKey(), rulePlaces, place -> place.limit() == PlacesReader.NO_LIMIT);
    for (Setting.Distance distance : syntax.distances()) {
      if (distance.required() && !rule.mentions(distance.key())) {
        refuseAny(
            rule,
            distance.key(),
            rulePlaces,
            place -> !place.terms().settings().values().containsKey(distance.key()));
      }
    }
    RuleSpec spec =
        new RuleSpec(
            name,
            shortfall.map(RuleType::name).orElse(syntax.type()),
            scope,
            rulePlaces,
            settings,
            syntax.hasLimit() ? limit : 0);
    Map<String, String> flaws = RuleTypes.of(spec).flaws(spec);
    flaws.forEach((key, cause) -> rule.error(key, key + ": " + cause));
    sectionOfRule.put(name, rule);
    return flaws.isEmpty() ? Optional.of(spec) : Optional.empty();
  }

  private static void refuseAny(
      YamlSection rule, String key, List<PlaceSpec> places, Predicate<PlaceSpec> lacksIt) {
    places.stream()
        .filter(lacksIt)
        .findFirst()
        .ifPresent(
            place ->
                rule.error(
                    key,
                    "'%s' is missing, and the feature '%s' has none of its own"
                        .formatted(key, place.name())));
  }

  private void refuseUnmatchable(List<RuleSpec> rules, List<AgentSpec> agents) {
    UnmatchableRules unmatchable = new UnmatchableRules(rules, agents);
    for (RuleSpec rule : rules) {
      YamlSection section = Objects.requireNonNull(sectionOfRule.get(rule.name()));
      Map<String, String> flaws = unmatchable.flawsOf(rule);
      BiConsumer<String, String> report =
          !flaws.isEmpty() && isNew.test(rule) ? section::error : section::note;
      flaws.forEach((key, cause) -> report.accept(key, key + ": " + cause));
    }
  }

  /** The keys that any rule may have. One that bounds nothing is not kept. */
  private Settings narrowing(YamlSection rule) {
    Map<String, SettingValue> values = new HashMap<>();
    if (rule.mentions(Settings.AGENTS)) {
      values.put(
          Settings.AGENTS, new SettingValue.Kinds(names(rule, Settings.AGENTS, "tag", ruleOfTag)));
    }
    rule.nested(Settings.HEIGHTS, HeightsJson::read)
        .filter(band -> !band.equals(HeightBand.ALL))
        .ifPresent(band -> values.put(Settings.HEIGHTS, new SettingValue.Heights(band)));
    rule.nested(Settings.DURING, HoursJson::read)
        .filter(hours -> !hours.equals(Hours.ALWAYS))
        .ifPresent(hours -> values.put(Settings.DURING, new SettingValue.During(hours)));
    return new Settings(values);
  }

  /** Empty if it is left at its fallback. */
  private Optional<SettingValue> setting(YamlSection rule, Setting setting, long windowMs) {
    return switch (setting) {
      case Setting.Length(String key, boolean atLeastAWindow) -> {
        long ms = rule.required(key, Values::wholeSecondsMs, windowMs);
        if (atLeastAWindow && ms < windowMs) {
          rule.error(key, key + ": it must be at least the window, " + Durations.format(windowMs));
        }
        yield Optional.of(new SettingValue.Length(ms));
      }
      case Setting.OptionalLength(String key) ->
          Optional.of(rule.optional(key, Values::wholeSecondsMs, 0L))
              .filter(ms -> ms > 0)
              .map(SettingValue.Length::new);
      case Setting.Word(String key, String fallback) ->
          Optional.of(rule.optional(key, Values::name, fallback))
              .filter(word -> !word.equals(fallback))
              .map(SettingValue.Word::new);
      case Setting.Choice(String key, List<String> words) ->
          Optional.of(rule.optional(key, word -> oneOf(words, key, word), words.getFirst()))
              .filter(word -> !word.equals(words.getFirst()))
              .map(SettingValue.Word::new);
      case Setting.Percentage(String key, int fallback) ->
          Optional.of(rule.optional(key, Setting.Percentage::parse, fallback))
              .filter(percent -> percent != fallback)
              .map(percent -> new SettingValue.Word(percent + "%"));
      case Setting.Distance(String key, _) ->
          rule.mentions(key)
              ? Optional.of(
                  new SettingValue.Metres(rule.optional(key, Values::positiveMetres, 1.0)))
              : Optional.empty();
      case Setting.Tags(String key) ->
          rule.mentions(key)
              ? Optional.of(new SettingValue.Kinds(names(rule, key, "tag", ruleOfTag)))
              : Optional.empty();
      case Setting.Steps(String key) ->
          Optional.of(new SettingValue.Steps(rule.sections(key).stream().map(this::step).toList()));
      case Setting.Fields(String key) -> rule.<SettingValue>nested(key, MissionReader::fields);
      case Setting.Kinds(String key) ->
          Optional.of(new SettingValue.Kinds(names(rule, key, "kind", ruleOfKind)));
      case Setting.Whole(String key, long least, long fallback) -> {
        long number = rule.optional(key, text -> Values.integer(text, least), fallback);
        yield number == fallback ? Optional.empty() : Optional.of(new SettingValue.Whole(number));
      }
    };
  }

  private static String oneOf(List<String> words, String what, String given) {
    return words.stream()
        .filter(given::equalsIgnoreCase)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException(Spelling.unknown(what, given, words)));
  }

  private Step step(YamlSection step) {
    step.allowOnly(List.of("type", Step.KIND, Settings.AGENTS, "where"), "step key");
    Map<String, String> where = new HashMap<>();
    step.nested("where", MissionReader::fields).ifPresent(fields -> where.putAll(fields.values()));
    if (step.mentions(Step.KIND)
        && where.put(Step.KIND, step.optional(Step.KIND, MissionReader::word, "")) != null) {
      step.error(Step.KIND, "kind: 'where' gives it too");
    }
    return new Step(
        step.required("type", Values::name, "emit"),
        step.mentions(Settings.AGENTS) ? names(step, Settings.AGENTS, "tag", ruleOfTag) : List.of(),
        where);
  }

  /** Reads a list of kinds or tags, and notes which rule first names each. */
  private List<String> names(
      YamlSection rule, String key, String what, Map<String, YamlSection> ruleOf) {
    List<String> names = rule.scalars(key, MissionReader::word);
    if (rule.isEmptyList(key)) {
      rule.error(key, key + ": a rule needs at least one " + what);
    }
    if (Unicode.composed(names).size() < names.size()) {
      rule.error(key, key + ": a " + what + " is listed twice");
    }
    for (String name : names.stream().map(Unicode::composed).toList()) {
      if (ruleOf.putIfAbsent(name, rule) == null && what.equals("tag")) {
        keyOfTag.put(name, key);
      }
    }
    return names;
  }

  /**
   * A misspelt kind or tag would make an agent irrelevant, or a rule unbreakable: a silent false
   * Clear.
   */
  private void match(
      String what,
      String key,
      Map<String, YamlSection> ruleOf,
      Map<String, Long> lineOf,
      Path roster) {
    Set<String> carried = lineOf.keySet();
    List<String> spare = carried.stream().filter(each -> !ruleOf.containsKey(each)).toList();
    Set<String> blamed = new HashSet<>();
    ruleOf.forEach(
        (name, rule) -> {
          String meant = carried.contains(name) ? null : Spelling.misspelt(name, spare);
          String stated = key.equals(Settings.AGENTS) ? keyOfTag.getOrDefault(name, key) : key;
          String nobody = "no agent carries the %s '%s'".formatted(what, name);
          if (meant != null) {
            blamed.add(meant);
            rule.error(stated, nobody + "; did you mean '" + meant + "', as in the roster?");
          } else if (!carried.contains(name)) {
            rule.note(
                stated,
                nobody
                    + (key.equals(Settings.KINDS) && !rule.mentions("any")
                        ? ", so agents within their limits cannot break this rule"
                        : ""));
          }
        });
    lineOf.forEach(
        (name, line) -> {
          String meant = Spelling.misspelt(name, ruleOf.keySet());
          if (meant != null && !blamed.contains(name)) {
            findings.error(
                roster,
                line,
                "no rule knows the %s '%s'; did you mean '%s'?".formatted(what, name, meant));
          }
        });
  }

  /** A permit's {@code agents} lists names, so a rule's is easily written alike. */
  private void refuseNamesForTags(List<AgentSpec> agents, Set<String> carried) {
    Set<String> names =
        agents.stream()
            .flatMap(agent -> Stream.of(agent.name(), agent.squad(), agent.region()))
            .map(Spelling::plain)
            .collect(Collectors.toSet());
    ruleOfTag.forEach(
        (tag, rule) -> {
          if (names.contains(Spelling.plain(tag)) && !carried.contains(tag)) {
            String key = keyOfTag.getOrDefault(tag, Settings.AGENTS);
            rule.error(
                key,
                "'%s' takes tags, and '%s' is the name of an agent, squad or region; add it to those agents' 'tags'"
                    .formatted(key, tag));
          }
        });
  }

  private static SettingValue.Fields fields(JsonNode json) {
    if (!json.isObject() || json.isEmpty() || !json.valueStream().allMatch(JsonNode::isString)) {
      throw new IllegalArgumentException(
          "expected fields with one value each, such as {band: 5.8GHz}");
    }
    return new SettingValue.Fields(
        json.propertyStream()
            .collect(Collectors.toMap(Map.Entry::getKey, field -> field.getValue().asString())));
  }

  private String newRuleName(String text) {
    if (text.equals(Names.LIMITS)) {
      throw new IllegalArgumentException("'limits' is the name of the built-in rule");
    }
    if (!ruleNames.add(Unicode.composed(Values.name(text)))) {
      throw new IllegalArgumentException("another rule is named '" + text + "'");
    }
    return text;
  }

  private static String word(String text) {
    if (text.matches(".*" + RosterReader.KIND_SEPARATORS + ".*")) {
      throw new IllegalArgumentException(
          "'" + text + "' is not one word, so no roster could list it");
    }
    return Values.name(text);
  }

  private static int version(String text) {
    return (int) Values.atMost((double) Values.integer(text, 1), Integer.MAX_VALUE);
  }
}
