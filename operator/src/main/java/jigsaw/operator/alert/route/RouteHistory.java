package jigsaw.operator.alert.route;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.api.configuration.Configuration;

/**
 * The versions of routes that have been edited or removed. What one of them owed its receiver is
 * still owed, and what it fired at Alertmanager must still be ended there.
 */
final class RouteHistory {
  static final String SETTING = "alert-route-past-1/";

  /** Newest first. */
  private final List<AlertRoute> past;

  RouteHistory(Map<String, String> settings) {
    past =
        AlertRoute.storedUnder(SETTING, settings)
            .sorted(Comparator.comparingLong(AlertRoute::addedMs).reversed())
            .toList();
  }

  /** With {@code goesOn}, another home serves the same receiver, which still awaits its ends. */
  static Configuration ending(AlertRoute route, Configuration current, long nowMs, boolean goesOn) {
    // Otherwise nothing more goes to a webhook, so its secret need not be kept.
    String url = route.format() == AlertRoute.Format.WEBHOOK && !goesOn ? "" : route.url();
    return current.withSetting(
        SETTING + route.name() + "/" + route.addedMs(),
        route.ended(url, url.isEmpty() ? ReceiverOptions.NONE : route.options(), nowMs).text());
  }

  /** The webhooks of that name which this home has left to another, and still sends ends to. */
  List<AlertRoute> goingOnElsewhere(String name) {
    return named(name).stream()
        .filter(route -> route.format() == AlertRoute.Format.WEBHOOK && !route.url().isEmpty())
        .toList();
  }

  List<AlertRoute> named(String name) {
    return past.stream().filter(route -> route.name().equals(name)).toList();
  }

  /** The receivers that these routes no longer serve, each with its newest password. */
  List<AlertRoute> leftBehindBy(List<AlertRoute> present) {
    List<AlertRoute> newestFirst = new ArrayList<>(present);
    Set<String> served = new HashSet<>(present.stream().map(AlertRoute::key).toList());
    List<AlertRoute> left = new ArrayList<>();
    for (AlertRoute route : past) {
      if (!route.url().isEmpty() && served.add(route.key())) {
        newestFirst.add(route);
        AlertRoute latest =
            newestFirst.stream()
                .filter(other -> other.receiver().isAt(route.receiver()))
                .findFirst()
                .orElse(route);
        left.add(route.ended(latest.url(), latest.options(), route.endedMs()));
      }
    }
    return left;
  }
}
