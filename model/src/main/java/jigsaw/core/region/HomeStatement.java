package jigsaw.core.region;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Stream;
import jigsaw.core.change.Amendment;
import jigsaw.core.spec.FarSite;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.RuleSpec;

/**
 * What a region says of some of its agents and places. It is their one writer, and other regions
 * bring their copies into line with it. It gives state and no steps, so any may be lost or
 * repeated.
 *
 * @param revision of the region's configuration
 * @param inDoubt whether the region may have lost orders that its neighbours have heard of
 * @param settled what it has committed, with each item's history, and what {@link FarNames#addedTo}
 *     adds
 * @param intents what its plans, and the orders that it is preparing, would make of those items
 * @param sites the {@link FarSite#hash} of every site that it has. Only a whole statement need give
 *     them
 */
public record HomeStatement(
    long revision, boolean inDoubt, Mission settled, List<Intent> intents, List<Long> sites) {
  public String home() {
    return settled.homes().own();
  }

  /**
   * The slice's next version, with copies that are safe whether or not each intent comes true: a
   * guest has the wider of its rows, and a foreign place ends where its terms may change.
   *
   * @param heardChange the home's change number in the last whole statement that the slice took in;
   *     or empty if this one may leave out some of what the slice holds
   * @param fromMs the window from which the slice's own agents are folded by the new version
   * @throws IllegalArgumentException if two regions have given out one name
   */
  public Amendment copyInto(Mission slice, OptionalInt heardChange, long fromMs) {
    return copyInto(slice, heardChange, fromMs, OutOfBoundsCopies.NONE);
  }

  /** The same, with what its out-of-bounds agents need. */
  public Amendment copyInto(
      Mission slice, OptionalInt heardChange, long fromMs, OutOfBoundsCopies outOfBoundsCopies) {
    List<String> changes = new ArrayList<>();
    GuestCopies guests = new GuestCopies(slice, this, changes);
    guests.update(heardChange);
    List<RuleSpec> rules =
        new PlaceCopies(slice, this, outOfBoundsCopies, changes)
            .updated(heardChange.isPresent(), fromMs);
    Map<String, String> ofRegion = new HashMap<>(settled.homes().ofRegion());
    ofRegion.putAll(slice.homes().ofRegion());
    List<FarSite> farSites =
        new FarNames(slice, this).updated(slice.withRules(rules), heardChange.isPresent(), fromMs);
    if (!farSites.equals(slice.homes().farSites())) {
      changes.add("~ the names of its places");
    }
    Mission next =
        new Mission(
            slice.name(),
            slice.version() + 1,
            slice.startsMs(),
            slice.endsMs(),
            slice.windowMs(),
            slice.positionErrorM(),
            List.copyOf(guests.agents),
            List.copyOf(guests.areas),
            rules,
            new MissionHistory(
                with(slice.history().changesFromMs(), fromMs),
                Map.copyOf(guests.services),
                Map.copyOf(guests.revocations)),
            slice.tolerance(),
            new Homes(
                slice.homes().own(),
                ofRegion,
                guests.squads,
                with(slice.homes().copies(), slice.changeNumber() + 1),
                farSites,
                slice.homes().inherited(),
                slice.homes().summed()));
    return new Amendment(next, List.copyOf(changes));
  }

  private static <T> List<T> with(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
