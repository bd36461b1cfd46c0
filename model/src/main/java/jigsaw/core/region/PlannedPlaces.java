package jigsaw.core.region;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import jigsaw.core.change.MissionItem;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;

/** Lets other regions copy what a plan will make of a place, so that they judge it in a cut too. */
public final class PlannedPlaces {
  private PlannedPlaces() {}

  /**
   * The slice with its places as they will be. A site whose name is yet to begin is left out: which
   * earlier collects count for it depends on orders that may still come before it.
   */
  public static Mission in(Mission slice, Mission eventual) {
    Map<MissionItem, RangeSet> named = new HashMap<>();
    for (RuleSpec rule : eventual.rules()) {
      rule.places()
          .forEach(
              place ->
                  named
                      .computeIfAbsent(
                          MissionItem.ofPlace(rule.name(), place.name()), _ -> new RangeSet())
                      .add(place.span().fromMs(), place.span().toMs() - 1));
    }
    long beforePlansMs = eventual.history().agreesWithUntilMs(slice.changeNumber()) - 1;
    List<RuleSpec> rules = new ArrayList<>();
    for (RuleSpec rule : eventual.rules()) {
      List<PlaceSpec> places = new ArrayList<>();
      for (PlaceSpec place : rule.places()) {
        Span span = place.span();
        if (span.changeNumber() <= slice.changeNumber()) {
          places.add(place);
        } else if (!rule.hasSites()
            || Objects.requireNonNull(named.get(MissionItem.ofPlace(rule.name(), place.name())))
                .containsAll(beforePlansMs, span.fromMs())) {
          places.add(place.during(new Span(slice.changeNumber(), span.fromMs(), span.toMs())));
        }
      }
      rules.add(rule.withPlaces(List.copyOf(places)));
    }
    return slice.withRules(rules);
  }
}
