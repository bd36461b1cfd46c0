package jigsaw.decide.region.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.geo.Box;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.BorderNames;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;

/**
 * For which of a shard's places and windows each other region has folded its agents' events. A
 * guest's seal says nothing of the others, so there it blocks wherever its bound allows, and
 * wherever it has paid a {@link OutOfBoundsPiece}.
 */
public final class FoldedPlaces {
  /** The guest could change these windows of a place, and its home does not speak for them. */
  public record Owed(int agent, int squad, RangeSet windows) {}

  private final NavigableMap<String, Map<Long, RangeSet>> byRegion = new TreeMap<>();

  /** By {@link HotPlaces#key}, for the places that have been asked about. It only saves work. */
  private final Map<Long, List<Owed>> owed = new HashMap<>();

  /** By guest squad, a box around its agents' bounds. It only saves work too. */
  private final Map<Integer, Box> squadBounds = new HashMap<>();

  private final List<OutOfBoundsPiece> outOfBoundsPieces = new ArrayList<>(0);
  private final Set<OutOfBoundsArea> outOfBoundsAreas = new LinkedHashSet<>();
  private Rulebook rulebook;

  public FoldedPlaces(Rulebook rulebook) {
    this.rulebook = rulebook;
  }

  public void follow(Rulebook next) {
    rulebook = next;
    owed.clear();
    squadBounds.clear();
  }

  public Set<Long> placesOf(String region) {
    return byRegion.getOrDefault(region, Map.of()).keySet();
  }

  /** Returns whether that changes anything. */
  public boolean set(String region, Map<Long, RangeSet> windows) {
    Map<Long, RangeSet> before =
        Objects.requireNonNullElse(byRegion.put(region, windows), Map.of());
    Stream.concat(before.keySet().stream(), windows.keySet().stream())
        .filter(place -> !Objects.equals(before.get(place), windows.get(place)))
        .forEach(owed::remove);
    return !before.equals(windows);
  }

  public void add(OutOfBoundsPiece outOfBoundsPiece) {
    outOfBoundsPieces.stream()
        .filter(outOfBoundsPiece::isOfSame)
        .findAny()
        .ifPresentOrElse(
            held -> held.windows().addAll(outOfBoundsPiece.windows()),
            () ->
                outOfBoundsPieces.add(outOfBoundsPiece.during(outOfBoundsPiece.windows().copy())));
  }

  /** Not a copy. */
  public Set<OutOfBoundsArea> outOfBoundsAreas() {
    return outOfBoundsAreas;
  }

  /** As {@link #endOutOfBoundsPiecesFrom}. Returns whether any has ended. */
  public boolean endOutOfBoundsAreasFrom(String region) {
    return outOfBoundsAreas.removeIf(
        one ->
            one.home().equals(region)
                && rulebook.borderNames().agentOf(one.log()) != BorderNames.UNKNOWN);
  }

  /** Each with the windows that still wait for it. */
  public List<OutOfBoundsPiece> awaitedOutOfBoundsPieces(Predicate<OutOfBoundsPiece> wanted) {
    return outOfBoundsPieces.isEmpty()
        ? List.of()
        : outOfBoundsPieces.stream()
            .filter(wanted)
            .map(this::awaited)
            .filter(outOfBoundsPiece -> !outOfBoundsPiece.windows().isEmpty())
            .toList();
  }

  /**
   * Call it once the region's latest word has come. Returns the places that its agents had visited.
   */
  public List<Long> endOutOfBoundsPiecesFrom(String region) {
    List<Long> places =
        outOfBoundsPieces.stream()
            .filter(outOfBoundsPiece -> outOfBoundsPiece.home().equals(region))
            .map(OutOfBoundsPiece::place)
            .toList();
    outOfBoundsPieces.replaceAll(
        outOfBoundsPiece ->
            outOfBoundsPiece.home().equals(region) ? awaited(outOfBoundsPiece) : outOfBoundsPiece);
    outOfBoundsPieces.removeIf(outOfBoundsPiece -> outOfBoundsPiece.windows().isEmpty());
    return places;
  }

  private OutOfBoundsPiece awaited(OutOfBoundsPiece outOfBoundsPiece) {
    return agentOf(outOfBoundsPiece) == BorderNames.UNKNOWN
        ? outOfBoundsPiece
        : outOfBoundsPiece.during(
            outOfBoundsPiece
                .windows()
                .minus(foldedBy(outOfBoundsPiece.home(), outOfBoundsPiece.place())));
  }

  public int agentOf(OutOfBoundsPiece outOfBoundsPiece) {
    return rulebook.borderNames().agentOf(outOfBoundsPiece.log());
  }

  private RangeSet foldedBy(String region, long place) {
    return byRegion.getOrDefault(region, Map.of()).getOrDefault(place, new RangeSet());
  }

  /** One guest stands for all those of its squad that owe no more. */
  public List<Owed> owedAt(Rule rule, int place) {
    Mission mission = rulebook.mission();
    return !mission.homes().isSlice() || mission.isForeign(rule.index(), place)
        ? List.of()
        : owed.computeIfAbsent(HotPlaces.key(rule.index(), place), _ -> findOwed(rule, place));
  }

  private List<Owed> findOwed(Rule rule, int place) {
    Mission mission = rulebook.mission();
    RangeSet inForce = rule.windowsOf(place);
    List<Owed> found = new ArrayList<>(0);
    for (int squad = 0; squad < rulebook.roster().squadCount(); squad++) {
      String name = rulebook.roster().squadName(squad);
      if (!mission.homes().isGuestSquad(name) || isFarFrom(squad, rule, place)) {
        continue;
      }
      RangeSet unfolded =
          inForce.minus(
              foldedBy(mission.homes().homeOfSquad(name), HotPlaces.key(rule.index(), place)));
      for (int agent : unfolded.isEmpty() ? List.<Integer>of() : rulebook.roster().members(squad)) {
        RangeSet windows = Bounds.windowsOf(rulebook, agent, rule, place).sharedWith(unfolded);
        if (!windows.isEmpty()) {
          found.add(new Owed(agent, squad, windows));
          unfolded.removeAll(windows);
        }
      }
    }
    return found;
  }

  /** Most places are far from a border, and need no distance from each guest. */
  private boolean isFarFrom(int squad, Rule rule, int place) {
    return rule.spec().scope() != RuleSpec.Scope.FLEET
        && !squadBounds
            .computeIfAbsent(squad, this::boundsOf)
            .intersects(rule.places().shape(place).box());
  }

  private Box boundsOf(int squad) {
    return rulebook.roster().members(squad).stream()
        .map(agent -> Bounds.boxOf(rulebook, agent))
        .reduce(Box::union)
        .orElse(Box.EVERYWHERE);
  }

  public void write(ByteWriter out) {
    out.list(outOfBoundsPieces, OutOfBoundsPiece::write)
        .list(outOfBoundsAreas, OutOfBoundsArea::write);
    out.list(
        byRegion.entrySet(),
        (entry, to) -> Import.writeWindows(entry.getValue(), to.text(entry.getKey())));
  }

  public void restore(ByteReader in) {
    outOfBoundsPieces.addAll(in.list(OutOfBoundsPiece::read));
    outOfBoundsAreas.addAll(in.list(OutOfBoundsArea::read));
    for (int left = in.count(); left > 0; left--) {
      byRegion.put(in.text(), Import.readWindows(in));
    }
    owed.clear();
  }
}
