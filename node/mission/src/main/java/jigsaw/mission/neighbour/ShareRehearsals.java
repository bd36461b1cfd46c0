package jigsaw.mission.neighbour;

import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import jigsaw.core.change.StatedMission;
import jigsaw.core.report.BorderNames;
import jigsaw.core.spec.Mission;
import jigsaw.mission.control.Configuration;
import jigsaw.mission.control.Plans;
import jigsaw.mission.control.RefusedChangeException;
import jigsaw.schema.orders.ShareRehearsal;
import jigsaw.schema.orders.SiteTurnover;

/** What only all the shares of one {@code mission apply} together can tell. */
public final class ShareRehearsals {
  private ShareRehearsals() {}

  /** What a share makes of its region. One that changes nothing has a rehearsal too. */
  public static ShareRehearsal of(Configuration before, Configuration after) {
    Mission was = Plans.eventual(before);
    Mission is = Plans.eventual(after);
    Set<Long> had = new TreeSet<>(BorderState.ownSites(was));
    Set<Long> has = new TreeSet<>(BorderState.ownSites(is));
    return ShareRehearsal.newBuilder()
        .setTurnover(
            SiteTurnover.newBuilder()
                .addAllBegun(has.stream().filter(site -> !had.contains(site)).toList())
                .addAllEnded(had.stream().filter(site -> !has.contains(site)).toList()))
        .putAllTermsBefore(termsOf(was))
        .putAllTermsAfter(termsOf(is))
        .setHasPlans(!after.plans().isEmpty())
        .build();
  }

  /**
   * The turnover that each share must be given.
   *
   * @throws RefusedChangeException if regions would come to judge one rule by different terms. A
   *     region takes part in a plan for a rule only if it has a place of it
   */
  public static SiteTurnover together(Collection<ShareRehearsal> all) {
    Set<String> divided = divided(all.stream().map(ShareRehearsal::getTermsAfterMap));
    divided.removeAll(divided(all.stream().map(ShareRehearsal::getTermsBeforeMap)));
    if (!divided.isEmpty() && all.stream().anyMatch(ShareRehearsal::getHasPlans)) {
      throw new RefusedChangeException(
          ("regions would come to judge rule %s by different terms, as only some have a plan for it."
                  + " Remove that with 'jigsaw mission cancel', give this order, and plan it again")
              .formatted(String.join(" and ", divided)));
    }
    SiteTurnover.Builder turnover = SiteTurnover.newBuilder();
    all.forEach(one -> turnover.mergeFrom(one.getTurnover()));
    return turnover.build();
  }

  private static Map<String, Long> termsOf(Mission slice) {
    Map<String, Long> terms = new TreeMap<>();
    StatedMission.latest(slice)
        .rules()
        .forEach(rule -> terms.put(rule.name(), BorderNames.nameOf(rule) + rule.defaultLimit()));
    return terms;
  }

  private static Set<String> divided(Stream<Map<String, Long>> byRegion) {
    Set<String> seen = new HashSet<>();
    Set<String> divided = new TreeSet<>();
    for (Map.Entry<String, Long> rule :
        byRegion.flatMap(terms -> terms.entrySet().stream()).distinct().toList()) {
      if (!seen.add(rule.getKey())) {
        divided.add(rule.getKey());
      }
    }
    return divided;
  }
}
