package jigsaw.operator.alert;

import java.io.IOException;
import java.net.ConnectException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.control.placement.Growth;
import jigsaw.control.placement.Restores;
import jigsaw.control.placement.Succession;
import jigsaw.core.bytes.MalformedException;
import jigsaw.files.text.Json;
import jigsaw.host.Disk;
import jigsaw.operator.SavedState;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.operator.alert.route.SendingRegion;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentTracker;
import jigsaw.operator.status.Regions;
import jigsaw.shard.answer.Situation;
import jigsaw.wire.Cursor;
import jigsaw.wire.Placement;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends alerts at least once. Every node knows the same incidents and copies the senders'
 * deliveries. For each route, the first member of the control group that is able sends. Another
 * node does only for shards that none of those hears. Two senders at once cause only repeats, so
 * this needs no election.
 */
public final class Dispatcher {
  private static final long ROUND_MS = 250;

  /**
   * Nodes outside the control group are many, so they ask so many times less often, and wait
   * longer.
   */
  private static final int OUTSIDERS_SLOWER = 3;

  /** While a sender is able, the later members have nothing of their own to tell it. */
  private static final long ASK_LATER_EVERY_MS = 10_000;

  private static final long UNSETTLED_EVERY_MS = 1000;
  private static final long CHECK_NODES_EVERY_MS = 4000;
  private static final long CHECK_PLACES_EVERY_MS = 1000;
  private static final long SAVE_EVERY_MS = 10_000;
  private static final String FAILURES = "failures";

  private final int self;
  private final long clusterId;
  private final IncidentTracker tracker;
  private final Supplier<Configuration> configuration;
  private final Supplier<ClusterClient> cluster;
  private final SavedState saved;
  private final Deliveries deliveries = new Deliveries();
  private final Map<AlertRoute, AlertSender> alertSenders = new ConcurrentHashMap<>();
  private final Map<Integer, DeliveryCopier> copiers = new ConcurrentHashMap<>();
  private final NodeWatch nodes = new NodeWatch();
  private final RegionWatch regions;
  private final NearWatch near = new NearWatch();
  private final Senders others = new Senders();
  private final TwinWaits twinWaits = new TwinWaits();

  /** The latest question to each node. One that hangs holds up no other. */
  private final Map<Integer, Thread> questions = new HashMap<>();

  private final LongSupplier clockMs;

  /** By node and route, why that node last said that it fails. */
  private final Map<Integer, JsonNode> othersFailures = new ConcurrentHashMap<>();

  private record Routes(long revision, List<AlertRoute> all) {}

  private volatile Routes known = new Routes(-1, List.of());

  /** The routes that no earlier node was serving a moment ago. */
  private volatile List<AlertRoute> own = List.of();

  public Dispatcher(
      int self,
      long clusterId,
      IncidentTracker tracker,
      Supplier<Configuration> configuration,
      Supplier<ClusterClient> cluster,
      UnaryOperator<List<String>> regionsAway,
      LongSupplier clockMs,
      Disk disk) {
    // Nobody answers an epoch that has been superseded, so nothing else would end its alerts.
    regions =
        new RegionWatch(
            asked ->
                Succession.stoppedMs(configuration.get()).isPresent()
                    ? List.of()
                    : regionsAway.apply(asked));
    this.clockMs = clockMs;
    this.self = self;
    this.clusterId = clusterId;
    this.tracker = tracker;
    this.configuration = configuration;
    this.cluster = cluster;
    this.saved = new SavedState(disk, "deliveries");
  }

  /** The routes, how this node fares with each, and its deliveries after a number. */
  public ObjectNode describe(long after) {
    ObjectNode document = Json.MAPPER.createObjectNode();
    ArrayNode routes = document.putArray("routes");
    ArrayNode served = document.putArray("served");
    ObjectNode failures = document.putObject(FAILURES);
    alertSenders.forEach((route, sender) -> failures.put(route.key(), sender.failure()));
    Configuration now = configuration.get();
    List<String> stored =
        AlertRoute.storedUnder(AlertRoute.SETTING, now.settings()).map(AlertRoute::key).toList();
    for (AlertRoute route : routesIn(now)) {
      if (isAble(route)) {
        served.add(route.key());
      }
      String failure =
          Stream.concat(
                  Stream.of(failures),
                  othersFailures.values().stream().filter(_ -> !own.contains(route)))
              .map(byRoute -> byRoute.path(route.key()).asString(""))
              .filter(cause -> !cause.isEmpty())
              .findFirst()
              .orElse("");
      // Its home lists a lent route, but cannot know that it fails here.
      if (!route.hasEnded() && (stored.contains(route.key()) || !failure.isEmpty())) {
        routes.add(route.describe().put("failure", failure).put("able", isAble(route)));
      }
    }
    tracker.unheardShards().forEach(document.putArray(ClusterClient.UNHEARD_SHARDS)::add);
    deliveries.describeAfter(after, document.put("cursor", tracker.cursor().text()));
    return document;
  }

  /** The news that a page about several incidents told of, or else just this id. */
  public List<String> newsIn(String id) {
    List<String> members = id.contains(".") ? RouteDeliveries.members(deliveries, id) : List.of();
    return members.isEmpty() ? List.of(id) : members;
  }

  public TwinWaits twinWaits() {
    return twinWaits;
  }

  /** Sends until the thread is interrupted. */
  public void send() throws InterruptedException {
    while (true) {
      Thread.sleep(ROUND_MS);
      Configuration now = configuration.get();
      List<AlertRoute> routes = routesIn(now).stream().filter(own::contains).toList();
      SendingRegion region = routes.isEmpty() ? SendingRegion.NONE : SendingRegion.of(now);
      alertSenders.forEach(
          (route, sender) -> {
            if (!routes.contains(route) || !sender.region().equals(region)) {
              alertSenders.remove(route);
              sender.stop();
            }
          });
      if (!routes.isEmpty()) {
        startRounds(routes, now, region);
      }
    }
  }

  /** Compares deliveries with the other members until the thread is interrupted. */
  public void compare() throws InterruptedException {
    saved.load(deliveries::restore);
    long savedMark = deliveries.mark();
    long savedAtMs = 0;

    long askedLaterMs = steadyMs() - ASK_LATER_EVERY_MS;
    long changedMs = steadyMs();
    for (long round = 0; ; round++) {
      Configuration now = configuration.get();
      long nowMs = steadyMs();
      others.noteOwn(tracker.cursor(), tracker.unheardShards(), nowMs);
      List<Integer> members = now.placement().controlMembers();
      List<Integer> order = orderOf(now.placement());
      List<Integer> earlier = order.subList(0, order.indexOf(self));
      List<Integer> later = order.subList(earlier.size() + 1, order.size());
      List<AlertRoute> left = unserved(routesIn(now), earlier, members.contains(self), nowMs);
      boolean calm =
          left.equals(own)
              && left.stream().allMatch(this::isAble)
              && tracker.unheardShards().isEmpty();
      changedMs = calm ? changedMs : nowMs;
      if (!routesIn(now).isEmpty() && (members.contains(self) || round % OUTSIDERS_SLOWER == 0)) {
        // Only a side that has no member needs the others' word.
        boolean led =
            members.stream()
                .anyMatch(member -> others.isAsWellInformed(member, Senders.LEASE_MS, nowMs));
        earlier.stream().filter(node -> members.contains(node) || !led).forEach(this::ask);
      }
      // The node that hands over goes on sending for a moment.
      boolean settled = nowMs - changedMs > ASK_LATER_EVERY_MS;
      if (!left.isEmpty()
          && nowMs - askedLaterMs >= (settled ? ASK_LATER_EVERY_MS : UNSETTLED_EVERY_MS)) {
        later.forEach(this::ask);
        askedLaterMs = nowMs;
      }
      // A node that has just started first learns what was sent meanwhile.
      if (left.isEmpty()
          || members.stream().allMatch(member -> member == self || others.hasTried(member))) {
        own = left;
      }
      if (deliveries.mark() != savedMark
          && System.currentTimeMillis() - savedAtMs > SAVE_EVERY_MS) {
        savedMark = deliveries.mark();
        savedAtMs = System.currentTimeMillis();
        saved.save(deliveries.snapshot());
      }
      Thread.sleep(ROUND_MS);
    }
  }

  /**
   * Checks the nodes and regions, while this one sends to a route, until the thread is interrupted.
   */
  public void watchNodes() throws InterruptedException {
    while (true) {
      if (own.isEmpty()) {
        nodes.forget();
        regions.forget();
      } else {
        nodes.check(cluster.get(), clockMs.getAsLong());
        Configuration now = configuration.get();
        regions.check(now.regionMap().names(), now.region(), clockMs.getAsLong());
      }
      Thread.sleep(CHECK_NODES_EVERY_MS);
    }
  }

  /**
   * Asks which places are near their limit, while this node sends to a route that wants them, until
   * the thread is interrupted.
   */
  public void watchPlaces(Supplier<Situation> look, Supplier<Regions> regionsOfPlaces)
      throws InterruptedException {
    while (true) {
      if (own.stream().noneMatch(route -> route.nearLimit() && !route.hasEnded())) {
        near.forget();
      } else {
        Situation found = look.get();
        // The mission may have changed meanwhile, and the later one has all the earlier's places.
        near.note(configuration.get().mission(), regionsOfPlaces.get(), found, clockMs.getAsLong());
      }
      Thread.sleep(CHECK_PLACES_EVERY_MS);
    }
  }

  /** Sends a test alert from this node, and returns why that failed, or empty. */
  public String test(AlertRoute route, String severity) throws InterruptedException {
    Configuration now = configuration.get();
    return newAlertSender(route, now, SendingRegion.of(now)).test(severity, clockMs.getAsLong());
  }

  /** The members of the control group come first. */
  private List<Integer> orderOf(Placement placement) {
    IntStream serving =
        IntStream.range(0, placement.nodes().size())
            .filter(node -> !placement.nodes().get(node).isRevoked());
    return Stream.of(placement.controlMembers().stream().sorted(), serving.boxed(), Stream.of(self))
        .flatMap(some -> some)
        .distinct()
        .toList();
  }

  private static long steadyMs() {
    return System.nanoTime() / 1_000_000;
  }

  private List<AlertRoute> routesIn(Configuration now) {
    Routes held = known;
    if (held.revision != now.revision()) {
      held = new Routes(now.revision(), AlertRoute.served(now));
      known = held;
    }
    return held.all;
  }

  private boolean isAble(AlertRoute route) {
    AlertSender sender = alertSenders.get(route);
    return (sender == null || sender.isAble()) && tracker.isCaughtUp();
  }

  private void startRounds(List<AlertRoute> routes, Configuration now, SendingRegion region) {
    long nowMs = clockMs.getAsLong();
    // A shard that is away must not silence the others' breaches, nor the news of dead nodes.
    List<Incident> incidents =
        tracker.isCaughtUp()
            ? twinWaits.withoutHeld(tracker.recentIncidents(), now.mission(), nowMs)
            : List.of();
    if (Growth.in(now).filter(Growth::split).isPresent()) {
      // A risk that has gone to the new region fires here until that one runs, and can page it.
      incidents =
          incidents.stream().filter(one -> one.isUrgent() || one.resolvedMs() == 0).toList();
    }
    // An epoch that has been superseded is never resumed, so nothing would end that alert.
    SendersHistory history = SendersHistory.of(now);
    long doubtSinceMs = history.superseded() ? 0 : Restores.doubtSinceMs(now).orElse(0);
    List<Integer> unheard = tracker.unheardShards();

    AlertInputs news =
        new AlertInputs(
            incidents,
            tracker::toDo,
            tracker.acknowledgements(),
            nodes.nodes(nowMs),
            others.shards(steadyMs(), nowMs),
            regions.regions(nowMs),
            others.mayBeCutOff(steadyMs()) ? now.placement().nodes().get(self).name() : "",
            unheard,
            tracker.isCaughtUp()
                && unheard.size() < now.placement().shardCount()
                && doubtSinceMs == 0,
            doubtSinceMs,
            history,
            routesIn(now),
            now.mission(),
            near.seen(),
            nowMs);
    for (AlertRoute route : routes) {
      alertSenders.computeIfAbsent(route, _ -> newAlertSender(route, now, region)).deliver(news);
    }
  }

  private AlertSender newAlertSender(AlertRoute route, Configuration now, SendingRegion region) {

    List<String> consoles =
        now.placement().nodes().stream().map(Placement.Node::consoleAddress).toList();
    return new AlertSender(
        route,
        deliveries,
        new AlertOrigin(
            now.mission().name(),
            "%016x".formatted(clusterId),
            region,
            consoles.get(self),
            consoles));
  }

  /** A receiver that fails for all three members is not tried by every other node too. */
  private List<AlertRoute> unserved(
      List<AlertRoute> routes, List<Integer> earlier, boolean isMember, long nowMs) {
    if (isMember) {
      return routes.stream()
          .filter(
              route ->
                  earlier.stream()
                      .noneMatch(node -> others.serves(node, route.key(), Senders.LEASE_MS, nowMs)))
          .toList();
    }
    boolean covered =
        earlier.stream()
            .anyMatch(
                node ->
                    !others.hasTried(node)
                        || others.isAsWellInformed(node, 2 * Senders.LEASE_MS, nowMs));
    return covered || tracker.unheardShards().size() == tracker.cursor().positions().size()
        ? List.of()
        : routes;
  }

  private void ask(int node) {
    questions.compute(
        node,
        (_, last) ->
            last != null && last.isAlive()
                ? last
                : Thread.startVirtualThread(() -> others.note(node, copyFrom(node))));
  }

  /** Takes over a node's deliveries, and returns what it says of itself if it answers. */
  private Optional<Senders.Word> copyFrom(int node) {
    long askedMs = steadyMs();
    try {
      JsonNode page =
          copiers
              .computeIfAbsent(node, _ -> new DeliveryCopier(deliveries))
              .copyFrom(
                  after -> cluster.get().documentOf(node, "alerts", "after", Long.toString(after)));
      others.noteStopped(node, false);
      othersFailures.put(node, page.path(FAILURES));
      return Optional.of(
          new Senders.Word(
              askedMs,
              page.path("served").valueStream().map(JsonNode::asString).collect(Collectors.toSet()),
              page.path(ClusterClient.UNHEARD_SHARDS)
                  .valueStream()
                  .map(JsonNode::asInt)
                  .collect(Collectors.toSet()),
              Cursor.parse(page.path("cursor").asString())));
    } catch (IOException | RefusedException | MalformedException away) {
      others.noteStopped(node, wasRefused(away));
      othersFailures.remove(node);
      return Optional.empty();
    }
  }

  /** A closed port shows that the node is down. A timeout or a missing route does not. */
  private static boolean wasRefused(Exception failure) {
    return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(ConnectException.class::isInstance);
  }
}
