package jigsaw.regions.orders;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.schema.orders.PermitEnding;
import jigsaw.schema.orders.PermitSpan;
import jigsaw.schema.orders.ShareRehearsal;
import jigsaw.schema.orders.StoredPermitTimeline;

/**
 * Finds the permits that one order ends in the whole cluster. A permit ends when a change takes it
 * from its last place, and no plan that was waiting may then give it again. No region can tell that
 * alone: another may still have the permit, or have it only in a plan.
 */
public final class PermitEndings {
  /** All regions' timelines of permits, either before the order or after it. */
  private static final class Timelines {
    private final List<PermitEnding> endings = new ArrayList<>();

    /** By permit, and then by region. */
    private final Map<String, Map<String, List<PermitSpan>>> held = new HashMap<>();

    Timelines(
        Map<String, ShareRehearsal> all, Function<ShareRehearsal, StoredPermitTimeline> side) {
      all.forEach(
          (region, rehearsal) -> {
            endings.addAll(side.apply(rehearsal).getEndingsList());
            for (PermitSpan span : side.apply(rehearsal).getHeldList()) {
              held.computeIfAbsent(span.getPermit(), _ -> new TreeMap<>())
                  .computeIfAbsent(region, _ -> new ArrayList<>())
                  .add(span);
            }
          });
    }

    List<String> regionsWith(String permit, Predicate<PermitSpan> when) {
      return held.getOrDefault(permit, Map.of()).entrySet().stream()
          .filter(region -> region.getValue().stream().anyMatch(when))
          .map(Map.Entry::getKey)
          .toList();
    }

    boolean isKept(PermitEnding ending) {
      long atMs = ending.getAtMs();
      return !regionsWith(
              ending.getPermit(), span -> span.getFromMs() <= atMs && atMs < span.getToMs())
          .isEmpty();
    }

    Stream<PermitEnding> everywhere() {
      return endings.stream().distinct().filter(ending -> !isKept(ending));
    }
  }

  private final Timelines before;
  private final Timelines after;

  /** Takes the rehearsal of every region that answers, also of those with nothing to change. */
  public PermitEndings(Map<String, ShareRehearsal> byRegion) {
    // A node that does not say what it has would seem to keep nothing.
    Map<String, ShareRehearsal> known =
        byRegion.values().stream().allMatch(ShareRehearsal::hasPermitsAfter) ? byRegion : Map.of();
    before = new Timelines(known, ShareRehearsal::getPermitsBefore);
    after = new Timelines(known, ShareRehearsal::getPermitsAfter);
  }

  /** An ending that was planned before is left out, as the author of a later plan knew of it. */
  public List<PermitEnding> ended() {
    Set<PermitEnding> known = before.everywhere().collect(Collectors.toSet());
    return after.everywhere().filter(ending -> !known.contains(ending)).toList();
  }

  /** The regions in which a plan would give the permit again after that. */
  public List<String> regionsThatRevive(PermitEnding ending) {
    return after.regionsWith(ending.getPermit(), span -> span.getFromMs() > ending.getAtMs());
  }

  /**
   * The permits that the order takes from one region's last place, while another still has them.
   */
  public SortedSet<String> kept() {
    Set<PermitEnding> known = Set.copyOf(before.endings);
    return after.endings.stream()
        .filter(ending -> !known.contains(ending) && after.isKept(ending))
        .map(PermitEnding::getPermit)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
