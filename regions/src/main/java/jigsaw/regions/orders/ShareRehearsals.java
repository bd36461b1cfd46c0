package jigsaw.regions.orders;

import java.util.Collection;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.PermitTimeline;
import jigsaw.control.orders.Plans;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.spec.Mission;
import jigsaw.schema.orders.ShareRehearsal;
import jigsaw.schema.orders.SiteTurnover;

/** What only all the shares of one {@code mission apply} together can tell. */
public final class ShareRehearsals {
  private ShareRehearsals() {}

  /** What a share makes of its region. One that changes nothing has a rehearsal too. */
  public static ShareRehearsal of(Configuration before, Configuration after) {
    SequencedMap<Long, Mission> was = Plans.stages(before);
    SequencedMap<Long, Mission> is = Plans.stages(after);
    Mission without = was.lastEntry().getValue();
    Mission with = is.lastEntry().getValue();
    Set<Long> had = new TreeSet<>(BorderState.ownSites(without));
    Set<Long> has = new TreeSet<>(BorderState.ownSites(with));
    ShareRehearsal.Builder rehearsal = ShareRehearsal.newBuilder();
    if (FormatChange.PERMIT_TIMELINES.isInUse()) {
      rehearsal
          .setPermitsBefore(PermitTimeline.of(before.mission(), was))
          .setPermitsAfter(PermitTimeline.of(before.mission(), is));
    }
    return rehearsal
        .setTurnover(
            SiteTurnover.newBuilder()
                .addAllBegun(has.stream().filter(site -> !had.contains(site)).toList())
                .addAllEnded(had.stream().filter(site -> !has.contains(site)).toList()))
        .addAllAdded(MovedPlaces.onlyIn(with, without))
        .addAllDropped(MovedPlaces.onlyIn(without, with))
        .addAllBefore(RuleTimeline.of(was, before.plans()))
        .addAllAfter(RuleTimeline.of(is, after.plans()))
        .build();
  }

  /**
   * The turnover that each share must be given.
   *
   * @throws RefusedChangeException if regions would come to judge one rule by different terms. A
   *     region takes part in a plan for a rule only if it has a place of it. See also {@link
   *     MovedPlaces}
   */
  public static SiteTurnover together(Collection<ShareRehearsal> all) {
    MovedPlaces.refuseAmong(all);
    Set<String> divided =
        new RuleTimeline(all.stream().map(ShareRehearsal::getAfterList).toList())
            .dividedSince(
                new RuleTimeline(all.stream().map(ShareRehearsal::getBeforeList).toList()));
    if (!divided.isEmpty()) {
      throw new RefusedChangeException(
          ("regions would come to judge rule %s by different terms, as only some have a plan for it."
                  + " Remove that with 'jigsaw mission cancel', give this order, and plan it again")
              .formatted(String.join(" and ", divided)));
    }
    SiteTurnover.Builder turnover = SiteTurnover.newBuilder();
    all.forEach(one -> turnover.mergeFrom(one.getTurnover()));
    return turnover.build();
  }
}
