package jigsaw.files.mission;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import jigsaw.core.rule.RuleSyntax;
import jigsaw.core.rule.RuleTypes;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.HeightBand;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.core.spec.Step;
import jigsaw.files.places.FeatureTerms;
import jigsaw.files.places.HeightsJson;
import jigsaw.files.places.HoursJson;
import jigsaw.files.places.PlacesReader;
import jigsaw.files.text.CsvTable;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.Durations;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.text.Values;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.csv.CsvWriteFeature;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** Writes a mission as files that read back as the same mission. */
final class MissionWriter {
  private static final YAMLMapper YAML =
      YAMLMapper.builder()
          .enable(YAMLWriteFeature.MINIMIZE_QUOTES, YAMLWriteFeature.INDENT_ARRAYS_WITH_INDICATOR)
          .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
          .build();

  private final Mission mission;
  private final Path folder;
  private final Set<String> fileNames = new HashSet<>();

  MissionWriter(Mission mission, Path folder) {
    this.mission = mission;
    this.folder = folder;
  }

  Path write() throws IOException {
    Files.createDirectories(folder);
    ObjectNode top = Json.MAPPER.createObjectNode().put("name", mission.name());
    if (mission.version() != 1) {
      top.put("version", mission.version());
    }
    top.put("starts", Times.format(mission.startsMs()));
    if (mission.endsMs() != Mission.NO_END) {
      top.put("ends", Times.format(mission.endsMs()));
    }
    top.put("window", Durations.format(mission.windowMs()))
        .put("position_error", Values.format(mission.positionErrorM()) + "m");
    ToleranceYaml.write(mission.tolerance(), top);
    top.put("roster", save("roster", ".csv", roster()));
    if (!mission.areas().isEmpty()) {
      top.put("areas", save("areas", ".geojson", features(mission.areas(), "", 0)));
    }
    if (!PermitsFile.rowsOf(mission.rules()).isEmpty()) {
      top.put(PermitsFile.KEY, save("permits", ".csv", PermitsFile.write(mission)));
    }
    ArrayNode rules = top.putArray("rules");
    for (RuleSpec rule : mission.rules()) {
      writeRule(rule, rules.addObject());
    }
    return folder.resolve(save("mission", ".yaml", YAML.writeValueAsString(top)));
  }

  private void writeRule(RuleSpec rule, ObjectNode json) throws IOException {
    RuleSyntax syntax = RuleTypes.of(rule).syntax();
    json.put("name", rule.name())
        .put("type", syntax.type())
        .put(
            "places",
            save(
                rule.name(),
                ".geojson",
                features(rule.places(), syntax.limitKey(), rule.defaultLimit())));
    if (rule.scope() != RuleSpec.Scope.REACH) {
      json.put("scope", Json.word(rule.scope()));
    }
    if (syntax.hasLimit() && rule.defaultLimit() != RuleSpec.NO_LIMIT) {
      json.put(syntax.limitKey(), rule.defaultLimit());
    }
    rule.settings().values().forEach((key, value) -> writeSetting(key, value, json));
  }

  private static void writeSetting(String key, SettingValue value, ObjectNode json) {
    switch (value) {
      case SettingValue.Length(long ms) -> json.put(key, Durations.format(ms));
      case SettingValue.Heights(HeightBand band) -> json.set(key, HeightsJson.write(band));
      case SettingValue.During(Hours hours) -> json.set(key, HoursJson.write(hours));
      case SettingValue.Metres metres -> json.put(key, metres.inWords());
      case SettingValue.Steps(List<Step> steps) ->
          steps.forEach(step -> writeStep(step, json.withArrayProperty(key).addObject()));
      case SettingValue.Word(String word) -> json.put(key, word);
      case SettingValue.Fields(var values) -> values.forEach(json.putObject(key)::put);
      case SettingValue.Whole(long number) -> json.put(key, number);
      case SettingValue.Kinds(List<String> kinds) -> kinds.forEach(json.putArray(key)::add);
    }
  }

  private static void writeStep(Step step, ObjectNode json) {
    json.put("type", step.type());
    step.tags().forEach(tag -> json.withArrayProperty(Settings.AGENTS).add(tag));
    step.where().forEach((field, value) -> json.withObjectProperty("where").put(field, value));
  }

  private String roster() {
    List<List<String>> rows = new ArrayList<>(List.of(RosterReader.COLUMNS));
    for (int index = 0; index < mission.agents().size(); index++) {
      AgentSpec agent = mission.agents().get(index);
      RangeLimit rangeLimit = agent.rangeLimit();
      Fix start =
          rangeLimit == null
              ? agent.start()
              : new Fix(0, rangeLimit.baseLatE7(), rangeLimit.baseLonE7());
      rows.add(
          List.of(
              agent.name(),
              agent.squad(),
              agent.region(),
              start == null ? "" : Degrees.format(start.latE7()),
              start == null ? "" : Degrees.format(start.lonE7()),
              Values.format(agent.maxSpeedMps()),
              String.join(" ", agent.kinds()),
              agent.sensorRangeM() == RosterReader.ANY_RANGE_M
                  ? ""
                  : Values.format(agent.sensorRangeM()),
              agent.maxEmit() == AgentSpec.UNLIMITED ? "" : Long.toString(agent.maxEmit()),
              agent.area() == AgentSpec.NO_AREA ? "" : mission.areas().get(agent.area()).name(),
              rangeLimit == null ? "" : Values.format(rangeLimit.rangeM()),
              mission.isStored(index) ? RosterReader.STORED : "",
              String.join(" ", agent.tags()),
              agent.maxHeightM() == AgentSpec.ANY_HEIGHT ? "" : Values.format(agent.maxHeightM()),
              agent.gateway(),
              agent.key()));
    }
    return CsvTable.MAPPER
        .writer()
        .with(CsvWriteFeature.STRICT_CHECK_FOR_QUOTING)
        .writeValueAsString(rows);
  }

  /** One feature a line, so that a line number in a message points at one. */
  private static String features(List<PlaceSpec> places, String limitKey, long defaultLimit) {
    List<String> lines = new ArrayList<>();
    for (PlaceSpec place : places) {
      ObjectNode feature =
          Json.MAPPER.createObjectNode().put("type", "Feature").put("id", place.name());
      ObjectNode properties = feature.putObject("properties");
      if (!limitKey.isEmpty() && place.limit() != defaultLimit) {
        properties.put(limitKey, place.limit());
      }
      place.terms().settings().values().forEach((key, own) -> writeSetting(key, own, properties));
      if (!place.region().isEmpty()) {
        properties.put(PlacesReader.REGION, place.region());
      }
      FeatureTerms.write(place, feature);
      lines.add(feature.toString());
    }
    return "{\"type\":\"FeatureCollection\",\"features\":[\n"
        + String.join(",\n", lines)
        + "\n]}\n";
  }

  /** Saves the text under a safe name that is not yet taken, and returns that name. */
  private String save(String stem, String suffix, String text) throws IOException {
    String safe = stem.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9_-]", "_");
    String name = safe + suffix;
    for (int copy = 2; !fileNames.add(name); copy++) {
      name = safe + "-" + copy + suffix;
    }
    Files.writeString(folder.resolve(name), text);
    return name;
  }
}
