package jigsaw.judge.sample;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.HeightBand;
import jigsaw.core.spec.HeightBand.Above;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Period;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.PlaceTerms;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.core.spec.Step;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

/** Gives a {@link RandomMission} tags, permits, hours and heights whose edges fall within it. */
public final class RandomTerms {
  public static final List<String> TAGS = List.of("drone", "guard", "crane");

  /** The height of the ground above the sea. */
  public static final double GROUND_M = 100;

  private RandomTerms() {}

  /** Whether it has been through {@link #of}. */
  public static boolean areIn(Mission mission) {
    return mission.agents().stream().anyMatch(agent -> !agent.tags().isEmpty());
  }

  public static Mission of(Mission mission, Random random) {
    return mission
        .withAgents(
            mission.agents().stream()
                .map(
                    agent ->
                        agent
                            .withTags(tags(random))
                            .withMaxHeight(oneOf(random, 0.0, 18.0, 40.0, AgentSpec.ANY_HEIGHT)))
                .toList())
        .withRules(mission.rules().stream().map(rule -> narrowed(rule, mission, random)).toList());
  }

  /** The same with its rules in other forms: any, of, where, sum and for. */
  public static Mission inOtherForms(Mission mission, Random random) {
    return mission.withRules(
        mission.rules().stream().map(rule -> inOtherForm(rule, random)).toList());
  }

  /** The same with a separation rule in place of each rule about cells or zones. */
  public static Mission withSeparation(Mission mission, Random random) {
    return mission.withRules(
        mission.rules().stream()
            .map(
                rule ->
                    rule.type().equals("collection")
                        ? rule
                        : asSeparation(rule, areIn(mission), random))
            .toList());
  }

  /** No distance is a round one, since fixes lie on a grid and two ways to measure may differ. */
  private static RuleSpec asSeparation(RuleSpec rule, boolean narrowed, Random random) {
    Map<String, SettingValue> settings = new HashMap<>(rule.settings().values());
    settings.keySet().retainAll(List.of(Settings.AGENTS, Settings.HEIGHTS, Settings.DURING));
    settings.put("at_least", new SettingValue.Metres(oneOf(random, 1.37, 6.13, 17.31)));
    if (narrowed && random.nextBoolean()) {
      settings.put("vertical", new SettingValue.Metres(oneOf(random, 3.137, 12.713)));
    }
    if (narrowed && random.nextInt(3) == 0) {
      settings.remove(Settings.AGENTS);
      settings.put(Settings.BETWEEN, new SettingValue.Kinds(TAGS.subList(0, 2)));
    }
    Settings own = Settings.NONE.with("at_least", new SettingValue.Metres(11.17));
    return new RuleSpec(
            rule.name(), "separation", rule.scope(), rule.places(), new Settings(settings), 0)
        .withEachPlace(
            place ->
                place
                    .withLimit(0)
                    .withTerms(
                        place.terms().withSettings(random.nextInt(4) == 0 ? own : Settings.NONE)));
  }

  /** The same with a sequence rule in place of each rule about cells or zones. */
  public static Mission withSequences(Mission mission, Random random) {
    return mission.withRules(
        mission.rules().stream()
            .map(
                rule ->
                    rule.type().equals("collection")
                        ? rule
                        : asSequence(rule, areIn(mission), random))
            .toList());
  }

  private static RuleSpec asSequence(RuleSpec rule, boolean tagged, Random random) {
    List<Step> steps = new ArrayList<>();
    for (int left = oneOf(random, 2, 2, 3, 4); left > 0; left--) {
      List<String> tags = tagged && random.nextInt(3) == 0 ? tags(random) : List.of();
      steps.add(
          oneOf(
              random,
              new Step("emit", tags, Map.of()),
              new Step("emit", tags, Map.of("band", "high")),
              new Step("spray", tags, Map.of()),
              new Step("collect", tags, Map.of()),
              new Step(
                  "collect", tags, Map.of(Step.KIND, RandomMission.KINDS.get(random.nextInt(2))))));
    }
    Map<String, SettingValue> settings = new HashMap<>(rule.settings().values());
    settings.keySet().retainAll(List.of(Settings.AGENTS, Settings.HEIGHTS, Settings.DURING));
    settings.put(Settings.STEPS, new SettingValue.Steps(steps));
    settings.put(
        Settings.WITHIN, new SettingValue.Length(1000L * random.nextInt(steps.size() - 1, 9)));
    return new RuleSpec(
            rule.name(), "sequence", rule.scope(), rule.places(), new Settings(settings), 0)
        .withEachPlace(place -> place.withLimit(0));
  }

  /** The same with a least number in place of the limit of each cell and zone. */
  public static Mission withShortfalls(Mission mission, Random random) {
    return withLeastNumbers(random.nextBoolean() ? mission : inOtherForms(mission, random), random);
  }

  /** The same, but each rule keeps its form. */
  public static Mission withLeastNumbers(Mission mission, Random random) {
    return mission.withRules(
        mission.rules().stream()
            .map(
                rule ->
                    rule.type().equals("collection")
                        ? rule
                        : asShortfall(rule, areIn(mission), random))
            .toList());
  }

  private static RuleSpec asShortfall(RuleSpec rule, boolean tagged, Random random) {
    boolean triggered = tagged && rule.type().equals("occupancy") && random.nextInt(3) > 0;
    Settings settings =
        triggered
            ? rule.settings().with(Settings.WHEN, new SettingValue.Kinds(tags(random)))
            : rule.settings();
    long divisor = rule.type().equals("occupancy") ? 2 : 8;
    return new RuleSpec(
            rule.name(), rule.type() + RuleSpec.SHORTFALL, rule.scope(), rule.places(), settings, 1)
        .withEachPlace(place -> place.withLimit(1 + place.limit() / divisor));
  }

  /** Whether a rule of it needs logs with sprays and fields. */
  static boolean asksAboutFields(Mission mission) {
    return mission.rules().stream()
        .flatMap(rule -> rule.settings().values().keySet().stream())
        .anyMatch(key -> key.matches("of|where|sum|steps"));
  }

  private static RuleSpec inOtherForm(RuleSpec rule, Random random) {
    return switch (rule.type()) {
      case "collection" ->
          rule.with(Settings.KINDS, new SettingValue.Kinds(RandomMission.KINDS))
              .with("any", new SettingValue.Whole(random.nextInt(1, 4)));
      case "occupancy" ->
          rule.with(Settings.FOR, new SettingValue.Length(1000L * random.nextInt(1, 5)))
              .withEachPlace(place -> place.withLimit(place.limit() / 2));
      default ->
          oneOf(
              random,
              rule.with("sum", new SettingValue.Word("seconds"))
                  .withEachPlace(place -> place.withLimit(1 + place.limit() / 20)),
              rule.with("sum", new SettingValue.Word("events"))
                  .withEachPlace(place -> place.withLimit(1 + place.limit() / 20)),
              rule.with("where", new SettingValue.Fields(Map.of("band", "high"))),
              rule.with(Settings.OF, new SettingValue.Word("spray"))
                  .with("sum", new SettingValue.Word("ml"))
                  .with("where", new SettingValue.Fields(Map.of("band", "high"))));
    };
  }

  /** The next statement of such a mission: some agents' tags and some places' terms differ. */
  public static Mission changed(Mission stated, Random random) {
    return stated
        .withAgents(
            stated.agents().stream()
                .map(agent -> random.nextInt(3) == 0 ? agent.withTags(tags(random)) : agent)
                .toList())
        .withRules(
            stated.rules().stream()
                .map(
                    rule ->
                        rule.withEachPlace(
                            place ->
                                random.nextInt(3) == 0
                                    ? place.withPermits(permits(stated, random))
                                    : place))
                .toList());
  }

  private static RuleSpec narrowed(RuleSpec rule, Mission mission, Random random) {
    if (random.nextInt(3) == 0) {
      rule = rule.with(Settings.AGENTS, new SettingValue.Kinds(tags(random)));
    }
    if (random.nextInt(4) == 0) {
      rule = rule.with(Settings.HEIGHTS, new SettingValue.Heights(band(random)));
    }
    if (random.nextInt(4) == 0) {
      rule = rule.with(Settings.DURING, new SettingValue.During(hours(mission, random)));
    }
    return rule.withEachPlace(
        place ->
            place.withTerms(
                new PlaceTerms(
                    random.nextInt(4) == 0 ? layers(place, random) : List.of(),
                    random.nextInt(4) == 0 ? hours(mission, random) : null,
                    permits(mission, random))));
  }

  private static List<PlaceTerms.Layer> layers(PlaceSpec place, Random random) {
    if (!place.shape().isRectangle() || random.nextBoolean()) {
      return List.of(new PlaceTerms.Layer(band(random), null));
    }
    Envelope box = place.shape().getEnvelopeInternal();
    Geometry half =
        place
            .shape()
            .getFactory()
            .toGeometry(
                new Envelope(
                    box.getMinX(), Math.rint(box.centre().x), box.getMinY(), box.getMaxY()));
    return List.of(
        new PlaceTerms.Layer(HeightBand.of(0, 15, Above.GROUND), half),
        new PlaceTerms.Layer(HeightBand.of(15, 40, Above.GROUND), place.shape()));
  }

  private static HeightBand band(Random random) {
    return oneOf(
        random,
        HeightBand.of(0, 20, Above.GROUND),
        HeightBand.of(10, 30, Above.GROUND),
        HeightBand.of(20, HeightBand.NO_CEILING, Above.GROUND),
        HeightBand.of(GROUND_M + 10, GROUND_M + 40, Above.SEA),
        new HeightBand(5, Above.GROUND, GROUND_M + 25, Above.SEA));
  }

  private static Hours hours(Mission mission, Random random) {
    List<Period> periods = new ArrayList<>();
    for (int left = random.nextInt(1, 3); left > 0; left--) {
      long fromMs = instant(mission, random);
      long toMs = fromMs + 250L * random.nextInt(1, 24);
      ZoneId zone = ZoneId.of(oneOf(random, "UTC", "Asia/Kathmandu", "America/Los_Angeles"));
      LocalTime from = LocalTime.ofInstant(Instant.ofEpochMilli(fromMs), zone);
      LocalTime to = LocalTime.ofInstant(Instant.ofEpochMilli(toMs), zone);
      Set<DayOfWeek> days = EnumSet.allOf(DayOfWeek.class);
      periods.add(
          oneOf(
              random,
              new Period(fromMs, toMs, null),
              new Period(0, Mission.NO_END, new Period.Weekly(days, from, to, zone)),
              new Period(0, Mission.NO_END, new Period.Weekly(days, to, from, zone))));
    }
    return new Hours(List.copyOf(periods));
  }

  private static List<Permit> permits(Mission mission, Random random) {
    List<Permit> permits = new ArrayList<>();
    for (int left = random.nextInt(-1, 3); left > 0 && !mission.agents().isEmpty(); left--) {
      AgentSpec agent = mission.agents().get(random.nextInt(mission.agents().size()));
      long fromMs = instant(mission, random);
      permits.add(
          new Permit(
              "permit-" + left,
              List.of(random.nextBoolean() ? agent.name() : agent.squad()),
              fromMs,
              fromMs + 250L * random.nextInt(1, 60)));
    }
    return permits;
  }

  private static long instant(Mission mission, Random random) {
    long lengthMs = Math.clamp(mission.endsMs() - mission.startsMs(), 1000, 30_000);
    return mission.startsMs() + 250 * random.nextLong(-4, lengthMs / 250);
  }

  private static List<String> tags(Random random) {
    return random.ints(2, 0, TAGS.size()).distinct().sorted().mapToObj(TAGS::get).toList();
  }

  @SafeVarargs
  private static <T> T oneOf(Random random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
