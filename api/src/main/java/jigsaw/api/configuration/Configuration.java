package jigsaw.api.configuration;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import jigsaw.api.region.RegionMap;
import jigsaw.core.spec.Mission;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.KeyRing;

/**
 * What the control group has decided.
 *
 * @param revision rises by one with every change
 * @param settings operators' settings by name, such as the alert routes; they may hold secrets
 * @param plans changes of the mission that are still to come, in the order in which they will
 * @param audit every change since the cluster was made, oldest first
 * @param regionMap the cluster's regions, of which the mission names the own
 */
public record Configuration(
    long revision,
    Mission mission,
    Placement placement,
    Map<String, String> settings,
    KeyRing keys,
    List<Plan> plans,
    List<AuditEntry> audit,
    RegionMap regionMap) {
  /** The one that a cluster is made with. */
  public Configuration(Mission mission, Placement placement) {
    this(1, mission, placement, Map.of(), KeyRing.NONE, List.of(), List.of());
  }

  /** That of a cluster with no regions. */
  public Configuration(
      long revision,
      Mission mission,
      Placement placement,
      Map<String, String> settings,
      KeyRing keys,
      List<Plan> plans,
      List<AuditEntry> audit) {
    this(revision, mission, placement, settings, keys, plans, audit, RegionMap.NONE);
  }

  /** The region whose configuration this is; empty if the cluster has no regions. */
  public String region() {
    return mission.homes().own();
  }

  public Configuration withRegionMap(RegionMap next) {
    return new Configuration(revision, mission, placement, settings, keys, plans, audit, next);
  }

  public Configuration withMission(Mission next) {
    return new Configuration(revision, next, placement, settings, keys, plans, audit, regionMap);
  }

  /**
   * The same, with the other's very mission if that is equal. Much is worked out anew for each
   * mission object, and placements change by the dozen while squads move.
   */
  public Configuration sharingMission(Configuration other) {
    return mission.equals(other.mission) ? withMission(other.mission) : this;
  }

  public Configuration withPlacement(Placement next) {
    return new Configuration(revision, mission, next, settings, keys, plans, audit, regionMap);
  }

  public Configuration withKeys(KeyRing next) {
    return new Configuration(revision, mission, placement, settings, next, plans, audit, regionMap);
  }

  public Configuration withPlans(Stream<Plan> next) {
    List<Plan> inOrder =
        next.sorted(Comparator.comparingLong(Plan::fromMs).thenComparingLong(Plan::id)).toList();
    return new Configuration(
        revision, mission, placement, settings, keys, inOrder, audit, regionMap);
  }

  public Configuration withSetting(String name, String value) {
    Map<String, String> changed = new TreeMap<>(settings);
    changed.put(name, value);
    return new Configuration(revision, mission, placement, changed, keys, plans, audit, regionMap);
  }

  public Configuration withoutSetting(String name) {
    Map<String, String> changed = new TreeMap<>(settings);
    changed.remove(name);
    return new Configuration(revision, mission, placement, changed, keys, plans, audit, regionMap);
  }

  /** The next revision, with the entry that explains it. */
  public Configuration audited(long nowMs, Order order, List<String> changes) {
    List<AuditEntry> entries = new ArrayList<>(audit);
    entries.add(new AuditEntry(revision + 1, nowMs, order, changes));
    return new Configuration(
        revision + 1, mission, placement, settings, keys, plans, List.copyOf(entries), regionMap);
  }

  /** The entry that made a revision. */
  public Optional<AuditEntry> entryAt(long made) {
    AuditEntry sought = new AuditEntry(made, 0, new Order("", "", "", ""), List.of());
    int at =
        Collections.binarySearch(audit, sought, Comparator.comparingLong(AuditEntry::revision));
    return at < 0 ? Optional.empty() : Optional.of(audit.get(at));
  }

  /**
   * The order's entry, if it has been carried out.
   *
   * @throws RefusedChangeException if another order has its id
   */
  public Optional<AuditEntry> entryOf(Order order) {
    for (AuditEntry entry : audit.reversed()) {
      if (entry.order().id().equals(order.id())) {
        if (entry.order().asGiven().equals(order.asGiven())) {
          return Optional.of(entry);
        }
        throw new RefusedChangeException(
            "the id '%s' was used for another order, #%d (%s by %s); give this one an id of its own"
                .formatted(
                    order.id(), entry.revision(), entry.order().action(), entry.order().who()));
      }
    }
    return Optional.empty();
  }
}
