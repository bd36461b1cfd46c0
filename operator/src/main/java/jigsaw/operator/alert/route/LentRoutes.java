package jigsaw.operator.alert.route;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.Restores;
import jigsaw.files.text.Json;

/**
 * One home's routes for its own regions, as the other homes keep them. An incident that concerns a
 * region may be in any home's book, and that home must be able to page it by itself. Only a route's
 * own home changes it, so a cut holds up no order.
 *
 * @param history that of the home's configuration, which with its revision tells the later copy
 * @param settings the routes and their earlier versions, as the home stores them
 * @param sinceMs the keeper owes them nothing that was over by then
 */
public record LentRoutes(
    String home, long history, long revision, Map<String, String> settings, long sinceMs) {
  private static final String SETTING = "alert-routes-lent-1/";

  /** What that region lends. */
  public static LentRoutes of(Configuration own) {
    SendingRegion region = SendingRegion.of(own);
    Map<String, String> lent = new TreeMap<>();
    own.settings()
        .forEach(
            (key, text) -> {
              if (Stream.of(AlertRoute.SETTING, RouteHistory.SETTING)
                  .flatMap(prefix -> AlertRoute.storedUnder(prefix, Map.of(key, text)))
                  .anyMatch(route -> !route.regions().isEmpty() && region.isHomeOf(route))) {
                lent.put(key, text);
              }
            });
    return new LentRoutes(own.region(), Restores.history(own), own.revision(), lent, 0);
  }

  public static LentRoutes parse(String text) {
    return Json.MAPPER.readValue(text, LentRoutes.class);
  }

  public String text() {
    return Json.MAPPER.writeValueAsString(this);
  }

  public boolean isNewsTo(Configuration keeper) {
    return heldBy(keeper)
        .map(
            held ->
                !held.settings.equals(settings)
                    && (history != held.history
                        ? history > held.history
                        : revision > held.revision))
        .orElse(!settings.isEmpty());
  }

  public Outcome keptBy(Configuration keeper, long nowMs) {
    LentRoutes kept =
        new LentRoutes(
            home,
            history,
            revision,
            settings,
            heldBy(keeper).map(LentRoutes::sinceMs).orElseGet(() -> lendingSinceMs(keeper)));
    return isNewsTo(keeper)
        ? new Outcome(
            withoutEndedCopies(keeper, nowMs).withSetting(SETTING + home, kept.text()),
            List.of("alerts for " + home + " follow its routes"))
        : new Outcome(keeper, List.of());
  }

  /** Before an upgrade no route was lent, and before a split each was the keeper's own. */
  private static long lendingSinceMs(Configuration keeper) {
    return keeper.audit().stream()
        .filter(entry -> entry.order().action().matches("finalize|region-.*"))
        .mapToLong(AuditEntry::atMs)
        .max()
        .orElse(0);
  }

  /** A split leaves every route on both sides, and an order with a region reaches only one. */
  private Configuration withoutEndedCopies(Configuration keeper, long nowMs) {
    RouteHistory ended = new RouteHistory(settings);
    Configuration next = keeper;
    for (AlertRoute own : AlertRoute.storedUnder(AlertRoute.SETTING, keeper.settings()).toList()) {
      if (!SendingRegion.of(keeper).isHomeOf(own)
          && ended.named(own.name()).stream().anyMatch(own::hasTermsOf)) {
        next = own.removedFrom(next, nowMs, false);
      }
    }
    return next;
  }

  private Optional<LentRoutes> heldBy(Configuration keeper) {
    return Optional.ofNullable(keeper.settings().get(SETTING + home)).map(LentRoutes::parse);
  }

  /** All that a region serves for others, but for those that a split has left among its own. */
  static Stream<AlertRoute> servedBy(Configuration keeper, List<AlertRoute> own) {
    return allHeldBy(keeper)
        .flatMap(
            lent ->
                AlertRoute.served(lent.settings, keeper.mission()).stream()
                    .filter(route -> own.stream().noneMatch(route::hasTermsOf))
                    .map(route -> route.lentBy(lent.home, lent.sinceMs)));
  }

  /** By each region that a lent route is for, the home that has lent it. */
  static Map<String, String> homesOfRegions(Configuration keeper) {
    Map<String, String> homes = new TreeMap<>();
    for (LentRoutes lent : allHeldBy(keeper).toList()) {
      AlertRoute.storedUnder(AlertRoute.SETTING, lent.settings)
          .flatMap(route -> route.regions().stream())
          .forEach(region -> homes.put(region, lent.home));
    }
    return homes;
  }

  private static Stream<LentRoutes> allHeldBy(Configuration keeper) {
    return keeper.settings().entrySet().stream()
        .filter(setting -> setting.getKey().startsWith(SETTING))
        .map(setting -> parse(setting.getValue()));
  }
}
