package jigsaw.core.spec;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A rule as the mission states it.
 *
 * @param type the name of a rule type, such as {@code budget}
 * @param settings those that its type declares
 * @param defaultLimit the limit of a place that states none of its own, or {@link #NO_LIMIT}
 */
public record RuleSpec(
    String name,
    String type,
    Scope scope,
    List<PlaceSpec> places,
    Settings settings,
    long defaultLimit) {
  public static final long NO_LIMIT = -1;

  /** Ends the name of a type whose places have a least number. */
  public static final String SHORTFALL = "-shortfall";

  /**
   * A rule with only the common settings. Its default limit is the one that all its places have, if
   * there is one.
   */
  public RuleSpec(
      String name,
      String type,
      Scope scope,
      List<PlaceSpec> places,
      long withinMs,
      List<String> kinds) {
    this(name, type, scope, places, Settings.common(withinMs, kinds), sharedLimit(places));
  }

  /** Which unsealed agents block a place. */
  public enum Scope {
    REACH,
    FLEET
  }

  /** The lookback, or 0 if it has none. */
  public long withinMs() {
    return Math.max(settings.lengthMs(Settings.WITHIN), settings.lengthMs(Settings.FOR));
  }

  public boolean isShortfall() {
    return type.endsWith(SHORTFALL);
  }

  /**
   * A shortfall applies only while an agent with one of these tags is inside, unless there are
   * none.
   */
  public List<String> when() {
    return settings.names(Settings.WHEN);
  }

  public RuleSpec withoutWhen() {
    Map<String, SettingValue> rest = new HashMap<>(settings.values());
    rest.remove(Settings.WHEN);
    return withSettings(new Settings(rest));
  }

  /** The data kinds that it is about, if any. */
  public List<String> kinds() {
    return settings.names(Settings.KINDS);
  }

  public List<Step> steps() {
    return settings.values().get(Settings.STEPS) instanceof SettingValue.Steps(List<Step> steps)
        ? steps
        : List.of();
  }

  /**
   * Whether its places are sites: a collect counts for one by its name, or from within sensor
   * range.
   */
  public boolean hasSites() {
    return !kinds().isEmpty() || steps().stream().anyMatch(Step::isCollect);
  }

  /** The types of event that it makes actions of, other than those that are built in. */
  public Stream<String> ownActions() {
    return ownActionsIn(_ -> true);
  }

  /** Those of them that count if this agent does them. */
  public Stream<String> ownActionsOf(AgentSpec agent) {
    return tags().isEmpty() || agent.hasAnyOf(tags())
        ? ownActionsIn(step -> step.isOpenTo(agent))
        : Stream.empty();
  }

  private Stream<String> ownActionsIn(Predicate<Step> chosen) {
    Stream<String> named =
        settings.values().get(Settings.OF) instanceof SettingValue.Word(String type)
            ? Stream.of(type)
            : steps().stream().filter(chosen).map(Step::type);
    return named.filter(type -> !type.equals("collect") && !type.equals("emit"));
  }

  /** Every tag that it names, also for a single step. */
  public List<String> namedTags() {
    return Stream.concat(Stream.of(tags(), when()), steps().stream().map(Step::tags))
        .flatMap(List::stream)
        .toList();
  }

  /** Every data kind that it names, also for a single step. */
  public Stream<String> namedKinds() {
    return Stream.concat(
        kinds().stream(),
        steps().stream()
            .filter(Step::isCollect)
            .flatMap(step -> Stream.ofNullable(step.where().get(Step.KIND))));
  }

  /** An agent counts only if it has one of these tags, unless there are none. */
  public List<String> tags() {
    List<String> tags = settings.names(Settings.AGENTS);
    return tags.isEmpty() ? settings.names(Settings.BETWEEN) : tags;
  }

  /** The rule with those of its settings replaced for which the place has values of its own. */
  public RuleSpec asAt(PlaceSpec place) {
    RuleSpec there = this;
    for (Map.Entry<String, SettingValue> own : place.terms().settings().values().entrySet()) {
      there = there.with(own.getKey(), own.getValue());
    }
    return there;
  }

  /** The layers of one of its places: the place's own, or else the rule's. None bounds nothing. */
  public List<PlaceTerms.Layer> layersOf(PlaceSpec place) {
    List<PlaceTerms.Layer> own = place.terms().layers();
    return own.isEmpty()
            && settings.values().get(Settings.HEIGHTS)
                instanceof SettingValue.Heights(HeightBand band)
        ? List.of(new PlaceTerms.Layer(band, null))
        : own;
  }

  /** The same for its hours. */
  public Hours hoursOf(PlaceSpec place) {
    return Objects.requireNonNullElse(
        place.terms().hours(),
        settings.values().get(Settings.DURING) instanceof SettingValue.During(Hours hours)
            ? hours
            : Hours.ALWAYS);
  }

  /** The names of the place's permits whose times overlap those, or their lookback. */
  public List<String> permitsBearingOn(int place, long fromMs, long toMs) {
    List<Permit> permits = places.get(place).terms().permits();
    // A permitted agent still counts towards a least number.
    return permits.isEmpty() || (isShortfall() && when().isEmpty())
        ? List.of()
        : permits.stream()
            .filter(permit -> permit.overlaps(fromMs - withinMs(), toMs))
            .map(Permit::name)
            .distinct()
            .toList();
  }

  public RuleSpec with(String key, SettingValue value) {
    return withSettings(settings.with(key, value));
  }

  public RuleSpec withSettings(Settings newSettings) {
    return new RuleSpec(name, type, scope, places, newSettings, defaultLimit);
  }

  public RuleSpec withPlaces(List<PlaceSpec> newPlaces) {
    return new RuleSpec(name, type, scope, newPlaces, settings, defaultLimit);
  }

  /** What holds for the rule as a whole, with no place and no default limit. */
  public RuleSpec bare() {
    return withPlaces(List.of()).withDefaultLimit(NO_LIMIT);
  }

  /** The function sees the places in order. */
  public RuleSpec withEachPlace(UnaryOperator<PlaceSpec> change) {
    return withPlaces(places.stream().map(change).toList());
  }

  public RuleSpec withDefaultLimit(long newLimit) {
    return new RuleSpec(name, type, scope, places, settings, newLimit);
  }

  public static long sharedLimit(List<PlaceSpec> places) {
    boolean shared =
        !places.isEmpty()
            && places.stream().allMatch(place -> place.limit() == places.getFirst().limit());
    return shared ? places.getFirst().limit() : NO_LIMIT;
  }
}
