package jigsaw.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;
import jigsaw.agent.AgentGroup;
import jigsaw.client.GatewayReport;
import jigsaw.core.text.Unicode;
import jigsaw.gateway.settings.Subscription;
import org.jspecify.annotations.Nullable;

/** Hands each message to the robot that its topic names, and counts them. Use it on the loop. */
final class MessageRouter implements Inbox.Reader {
  private static final long HEARD_MS = 60_000;
  private static final int MOST_STRANGERS_NAMED = 10;
  private static final int MOST_NAME_CHARS = 200;

  /** A topic with a + can have any number of routes to one robot. */
  private static final int MOST_ROUTES = 1 << 17;

  private record Route(Subscription subscription, ServedRobot robot) {}

  private final List<Subscription> subscriptions;
  private final LongSupplier steadyToClusterMs;
  private final Remarks remarks;
  private final Map<String, Route> routes = new HashMap<>();
  private final Set<Subscription> heard = new HashSet<>();
  private final List<AgentGroup> unsynced = new ArrayList<>();
  private final SequencedSet<String> strangers = new LinkedHashSet<>();
  private Map<String, ServedRobot> robots = Map.of();
  private List<AgentGroup> groups = List.of();
  private boolean stopped;
  private long messages;
  private long refusedMessages;
  private long strangersMessages;

  MessageRouter(List<Subscription> subscriptions, LongSupplier steadyToClusterMs, Remarks remarks) {
    this.subscriptions = subscriptions;
    this.steadyToClusterMs = steadyToClusterMs;
    this.remarks = remarks;
  }

  /** Replaces the robots, which are given by their names in the composed form of Unicode. */
  void serve(Map<String, ServedRobot> served) {
    robots = served;
    groups = served.values().stream().map(ServedRobot::group).distinct().toList();
    routes.clear();
    strangers.removeIf(name -> served.containsKey(Unicode.composed(name)));
  }

  @Override
  public boolean isReady() {
    return !stopped && groups.stream().allMatch(AgentGroup::accepting);
  }

  @Override
  public void take(String topic, byte @Nullable [] message, long arrivedSteadyMs) {
    messages++;
    Route route = routes.get(topic);
    route = route == null ? findRoute(topic) : route;
    if (route == null) {
      strangersMessages++;
      return;
    }
    long arrivedMs = arrivedSteadyMs + steadyToClusterMs.getAsLong();
    refusedMessages += route.robot.take(route.subscription.content(), message, arrivedMs) ? 0 : 1;
    if (!unsynced.contains(route.robot.group())) {
      unsynced.add(route.robot.group());
    }
  }

  @Override
  public void whenSynced(Runnable task) {
    int[] awaited = {unsynced.size()};
    for (AgentGroup group : unsynced) {
      group.whenSynced(
          () -> {
            if (--awaited[0] == 0) {
              task.run();
            }
          });
    }
    if (unsynced.isEmpty()) {
      task.run();
    }
    unsynced.clear();
  }

  /** It takes no more messages, which then stay unacknowledged. */
  void stop() {
    stopped = true;
  }

  GatewayReport report(long nowMs, @Nullable String brokerProblem) {
    return new GatewayReport(
        nowMs,
        brokerProblem,
        (int) robots.values().stream().filter(one -> one.heardMs() > nowMs - HEARD_MS).count(),
        (int) robots.values().stream().filter(ServedRobot::isOffTime).count(),
        messages,
        refusedMessages,
        strangersMessages,
        List.copyOf(strangers));
  }

  /** The filters on which no robot has been heard. Vehicles need not send a visualization. */
  List<String> silentFilters() {
    return subscriptions.stream()
        .filter(one -> one.content() != Subscription.Content.VDA5050_VISUALIZATION)
        .filter(one -> !heard.contains(one))
        .map(Subscription::filter)
        .toList();
  }

  private @Nullable Route findRoute(String topic) {
    for (Subscription subscription : subscriptions) {
      String name = subscription.robotOf(topic);
      ServedRobot robot = name == null ? null : robots.get(Unicode.composed(name));
      if (robot != null) {
        if (routes.size() == MOST_ROUTES) {
          routes.clear();
        }
        Route route = new Route(subscription, robot);
        routes.put(topic, route);
        heard.add(subscription);
        return route;
      }
      if (name != null) {
        noteStranger(name, "no roster row gives this robot to this gateway");
        return null;
      }
    }
    noteStranger(topic, "the broker still sends this topic, which the file no longer lists");
    return null;
  }

  private void noteStranger(String name, String cause) {
    String brief = name.substring(0, Math.min(name.length(), MOST_NAME_CHARS));
    strangers.addLast(brief);
    if (strangers.size() > MOST_STRANGERS_NAMED) {
      strangers.removeFirst();
    }
    remarks.about(brief, cause + ", so its messages are ignored");
  }
}
