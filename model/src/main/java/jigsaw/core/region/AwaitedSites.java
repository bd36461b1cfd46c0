package jigsaw.core.region;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import jigsaw.core.spec.FarSite;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;

/** Finds the sites whose fate a statement leaves open, as its intents may or may not come true. */
final class AwaitedSites {
  /** One place, whenever it ends. */
  private record Site(RuleSpec rule, PlaceSpec terms, long fromMs) {}

  private AwaitedSites() {}

  /** Each is awaited from the first window in which an intent differs from what is settled. */
  static Set<FarSite> of(HomeStatement statement) {
    Map<Site, Long> settledToMs = new HashMap<>();
    forEach(statement.settled(), settledToMs::put);
    Set<FarSite> awaited = new LinkedHashSet<>();
    for (Intent intent : statement.intents()) {
      forEach(
          intent.items(),
          (site, toMs) -> {
            Long settledMs = settledToMs.get(site);
            if (!toMs.equals(settledMs)) {
              awaited.add(
                  FarSite.awaited(
                      statement.home(),
                      FarSite.hashOf(site.rule.name(), site.terms.name()),
                      settledMs == null ? site.fromMs : Math.min(settledMs, toMs)));
            }
          });
    }
    return awaited;
  }

  private static void forEach(Mission mission, BiConsumer<Site, Long> withItsEnd) {
    for (RuleSpec rule : mission.rules().stream().filter(RuleSpec::hasSites).toList()) {
      for (PlaceSpec place : rule.places()) {
        withItsEnd.accept(
            new Site(rule.bare(), place.during(Span.ALWAYS), place.span().fromMs()),
            place.span().toMs());
      }
    }
  }
}
