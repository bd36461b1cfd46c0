package jigsaw.core.rule;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.geo.Shape;
import jigsaw.core.log.EventView;
import jigsaw.core.report.BorderNames;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Near;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import org.jspecify.annotations.Nullable;

/** A mission made ready to evaluate. Immutable and thread-safe. */
public final class Rulebook implements Fact.Reader {
  /** State outlives the last marker by this much, to catch events written behind a marker. */
  public static final int SPARE_WINDOWS = 3;

  /** A longer lookback holds most of any backlog, so that nothing is gained by favouring it. */
  private static final long LONGEST_RECENT_LOOKBACK_MS = 300_000;

  private final Mission mission;
  private final Roster roster;
  private final Reach reach;
  private final List<Rule> rules;
  private final long recentMs;
  private final long presenceRules;
  private final long heightsFromMs;
  private final Set<String> ownActions;
  private final Map<List<String>, List<String>> sharedKinds = new ConcurrentHashMap<>();

  /** Made when first needed, which only a shard of a regional cluster does. */
  private volatile @Nullable BorderNames borderNames;

  public Rulebook(Mission mission) {
    this(mission, Mission.NO_END);
  }

  /** For a mission that lacks some of its places, of which one has had heights since that time. */
  public Rulebook(Mission mission, long othersHeightsFromMs) {
    this.mission = mission;
    this.roster = new Roster(mission);
    this.reach = new Reach(mission);
    this.rules =
        IntStream.range(0, mission.rules().size()).mapToObj(i -> new Rule(mission, i)).toList();
    this.presenceRules =
        rules.stream()
            .filter(rule -> rule.filter().reads().position())
            .mapToLong(rule -> 1L << rule.index())
            .reduce(0, (mask, bit) -> mask | bit);
    this.heightsFromMs =
        rules.stream()
            .flatMapToLong(
                rule ->
                    rule.narrowing().layeredPlaces().mapToLong(place -> rule.span(place).fromMs()))
            .reduce(othersHeightsFromMs, Math::min);
    this.ownActions = mission.ownActions();
    this.recentMs =
        2 * mission.windowMs()
            + mission.rules().stream()
                .mapToLong(RuleSpec::withinMs)
                .filter(withinMs -> withinMs <= LONGEST_RECENT_LOOKBACK_MS)
                .max()
                .orElse(0);
  }

  public Mission mission() {
    return mission;
  }

  public Roster roster() {
    return roster;
  }

  public BorderNames borderNames() {
    BorderNames names = borderNames;
    if (names == null) {
      names = new BorderNames(mission, roster);
      borderNames = names;
    }
    return names;
  }

  /** One list for all agents that have these kinds, which therefore stays in the cache. */
  public List<String> shared(List<String> kinds) {
    return sharedKinds.computeIfAbsent(
        kinds, _ -> List.copyOf(kinds.stream().map(String::intern).toList()));
  }

  public Reach reach() {
    return reach;
  }

  /** How far back the last two windows look. That much of a backlog travels ahead of the rest. */
  public long recentMs() {
    return recentMs;
  }

  /** The rules that read positions, as a hint's mask names them. A marker proves a stay. */
  public long presenceRules() {
    return presenceRules;
  }

  /** Since when a place has applied only at some heights, or {@link Mission#NO_END}. */
  public long heightsFromMs() {
    return heightsFromMs;
  }

  /** See {@link Mission#ownActions}. */
  public Set<String> ownActions() {
    return ownActions;
  }

  public List<Rule> rules() {
    return rules;
  }

  /**
   * The earliest piece that matters to a place added after the version, or {@link Mission#NO_END}.
   */
  public long sinceMsOfPlacesAfter(int changeNumber) {
    return rules.stream()
        .mapToLong(rule -> rule.sinceMsOfPlacesAfter(changeNumber))
        .reduce(Mission.NO_END, Math::min);
  }

  /** Whether a collect names another region's site that no agent of this one can reach. */
  public boolean namesFarSite(EventView collect) {
    return mission.homes().isSlice()
        && !collect.site().isEmpty()
        && rules.stream().anyMatch(rule -> rule.filter().namesFarPlace(collect));
  }

  public Shape shape(int rule, int place) {
    return rules.get(rule).places().shape(place);
  }

  @Override
  public Fact readFact(int rule, int place, Columns columns, ByteReader in) {
    requirePlace(rule, place);
    return rules.get(rule).summary().readFact(place, columns, in);
  }

  @Override
  public Near readNear(int rule, int place, Columns columns, ByteReader in) {
    requirePlace(rule, place);
    // The stay that a late fix may have begun is uncertain under any rule.
    if (!rules.get(rule).hasUncertainPieces(place)
        && !rules.get(rule).filter().reads().position()) {
      throw new MalformedException("the mission has no tolerance");
    }
    return new Near(rules.get(rule).summary().readNearFact(place, columns, in));
  }

  /** Throws {@link MalformedException} if there is no such place. */
  public void requirePlace(int rule, int place) {
    if (rule >= rules.size() || place < 0 || place >= rules.get(rule).places().count()) {
      throw new MalformedException("the mission has no place " + place + " in rule " + rule);
    }
  }
}
