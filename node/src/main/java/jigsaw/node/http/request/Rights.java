package jigsaw.node.http.request;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.region.MissionFork;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.text.Unicode;
import jigsaw.operator.access.Person;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.regions.reads.KnownSlice;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Decides what a caller may do, for every route and order. One that is not listed here is closed to
 * confined callers, and if it changes anything it needs an admin.
 */
public final class Rights {
  /** In an order as it is passed on. No caller can send this field. */
  public static final String FIELD = "givers_regions";

  private static final String ORDERS = "/v1/admin/";

  /** Nodes of 0.6.0 check only this, by their own region's name. No caller can send it. */
  public static final String CONFINED_TO = AlertRoute.CONFINED_TO;

  /** They narrow their answers by {@link #regions}, or tell nothing of any agent or place. */
  private static final Set<String> NARROWED =
      Set.of(
          "access",
          "agent",
          "agents",
          "alerts",
          "atlas",
          "attention",
          "audit",
          "clears",
          "cluster",
          "configuration",
          "cursor",
          "evidence",
          "explain",
          "feed",
          "health",
          "incidents",
          "log",
          "map",
          "metrics/mission",
          "node",
          "openapi",
          "overview",
          "permits",
          "plans",
          "ready",
          "reconstruction",
          "regions",
          "report",
          "situation",
          "slice",
          "status",
          "time",
          "verdicts",
          "warnings");

  /** They tell of one region's nodes, and call {@link #requireAllOf} it. */
  public static final Set<String> OF_NODES = Set.of("contacts", "gate", "metrics");

  private static final Set<String> FOR_OPERATORS =
      Set.of("acknowledge", "agent-lose", "agent-resume", "agent-stand-down");

  /** They change only the agents that they name. */
  private static final Set<String> ABOUT_AGENTS =
      Set.of(
          "agent-import",
          "agent-lose",
          "agent-reenrol",
          "gateway-reenrol",
          "agent-resume",
          "agent-retire",
          "agent-stand-down",
          "join-token",
          "key-revoke",
          "key-rotate");

  /** Only their outcome shows what they change, and {@code Confinement} checks that. */
  private static final Set<String> ABOUT_A_REGION =
      Set.of("alerts-add", "alerts-remove", "mission-apply", "mission-cancel", "restore-resume");

  /** They look up what they name as the caller sees it. */
  private static final Set<String> AS_SEEN =
      Set.of(
          "access-add",
          "access-confirm",
          "access-grant",
          "access-remove",
          "acknowledge",
          "/v1/alerts/test");

  private Rights() {}

  /** The least role that may make the request. */
  static Person.Role roleFor(Context request) {
    if (isRead(request)) {
      return Person.Role.VIEWER;
    }
    return FOR_OPERATORS.contains(orderOf(request)) ? Person.Role.OPERATOR : Person.Role.ADMIN;
  }

  private static boolean isRead(Context request) {
    return List.of(HandlerType.GET, HandlerType.HEAD).contains(request.method());
  }

  private static String orderOf(Context request) {
    String path = request.path();
    return path.startsWith(ORDERS) ? path.substring(ORDERS.length()) : path;
  }

  static void requireRoute(Person caller, Context request) {
    String path = request.path();
    if (isRead(request)) {
      String route = path.substring(path.indexOf('/', 1) + 1);
      require(
          !caller.isConfined() || NARROWED.contains(route) || OF_NODES.contains(route),
          caller,
          "read that");
      return;
    }
    String order = orderOf(request);
    if (caller.role() == Person.Role.VIEWER) {
      throw new ApiException(HttpStatus.FORBIDDEN, "this token is read-only");
    }
    require(caller.isAtLeast(roleFor(request)), caller, "give an admin's orders");
    require(
        !caller.isConfined()
            || Stream.of(ABOUT_AGENTS, ABOUT_A_REGION, AS_SEEN)
                .anyMatch(some -> some.contains(order)),
        caller,
        "give orders about the whole cluster");
  }

  /** The regions that a request reads about, given the one that it names, if any. */
  public static List<String> regions(Person caller, String typed, KnownRegions known) {
    if (typed.isEmpty()) {
      return caller.regions();
    }
    require(
        !caller.isConfined() || Unicode.contains(caller.regions(), typed), caller, "see " + typed);
    return List.of(known.spelling(typed));
  }

  /** Whether the caller may read what the nodes with that slice say of their agents and orders. */
  public static boolean seesAllOf(Person caller, Mission slice) {
    return !caller.isConfined() || holdAllOf(RosterRegion.named(caller.regions()), slice);
  }

  /** Whether all that those nodes are, or have ever been, the home of belongs to these regions. */
  static boolean holdAllOf(Set<RosterRegion> regions, Mission slice) {
    return !slice.homes().inherited() && holdAllNowIn(regions, slice);
  }

  public static boolean holdAllNowIn(Set<RosterRegion> regions, Mission slice) {
    return slice.homes().isSlice()
        && regions.containsAll(RosterRegion.named(MissionFork.regionsHomedIn(slice)))
        && IntStream.range(0, slice.agents().size())
            .allMatch(
                agent ->
                    slice.isGuest(agent)
                        || regions.contains(new RosterRegion(slice.agents().get(agent).region())));
  }

  public static void requireAllOf(Person caller, KnownRegions known, String home) {
    require(
        seesAllOf(caller, known.slice(home).mission()), caller, "read all that these nodes hold");
  }

  /** A name that is not known gets the same refusal, so that none can be guessed. */
  public static void requireAgent(Person caller, String name, KnownRegions known) {
    require(hasAgent(caller, name, known), caller, "see or change " + name);
  }

  public static boolean hasAgent(Person caller, String name, KnownRegions known) {
    return !caller.isConfined()
        || hasAgent(
            caller,
            name,
            Stream.concat(
                    homesOf(caller, known),
                    known.regionMap().names().stream()
                        .filter(home -> known.homesAbout(home, name).ofAgent(name).isPresent())
                        .map(known::slice))
                .toList());
  }

  /** A guest's row counts only if its home's is not known, since a cut leaves it out of date. */
  public static boolean hasAgent(Person caller, String name, List<KnownSlice> slices) {
    Map<Boolean, Boolean> ownsByGuest = new HashMap<>();
    for (KnownSlice slice : slices) {
      int agent = slice.get(Roster.class, Roster::new).agentNamed(name);
      if (agent >= 0) {
        ownsByGuest.merge(
            slice.mission().isGuest(agent),
            owns(caller, slice.mission(), agent),
            Boolean::logicalOr);
      }
    }
    return ownsByGuest.getOrDefault(false, ownsByGuest.getOrDefault(true, false));
  }

  public static List<String> agentsIn(JsonNode order) {
    return Stream.of("agent", "agents", "keys")
        .filter(order::has)
        .flatMap(field -> JsonFields.namesIn(order.path(field)).stream())
        .toList();
  }

  /** Only the folder's tokens, which many share, may say who gives an order. */
  public static void sign(Person caller, ObjectNode body) {
    if (!caller.isOfTheFolder()) {
      body.put("who", caller.name());
    }
  }

  /** Checks what the order names, and writes into it who gives it. */
  public static void admitOrder(Person caller, String order, ObjectNode body, KnownRegions known) {
    sign(caller, body);
    if (!caller.isConfined()) {
      return;
    }
    List<String> addressed = regions(caller, body.path(Gateway.REGION).asString(""), known);
    Rights.writeConfinement(caller, body);
    if (ABOUT_A_REGION.contains(order)) {
      require(
          !known.own().isEmpty() && body.has(Gateway.REGION),
          caller,
          "give that order, but with --region for a region that has its own nodes");
      caller.regions().forEach(body.putArray(CONFINED_TO)::add);
      if (order.equals("alerts-add") && body.path("regions").isEmpty()) {
        addressed.forEach(body.putArray("regions")::add);
      }
    } else if (ABOUT_AGENTS.contains(order)) {
      require(!body.path("agents").isObject(), caller, "name agents but by a list");
      List<String> agents = agentsIn(body);
      require(!agents.isEmpty() || body.has("squad"), caller, "give that order for all agents");
      agents.forEach(name -> requireAgent(caller, name, known));
    }
  }

  /** "Did you mean" would tell a confined caller other regions' names. */
  static ApiException asToldTo(Person caller, ApiException failure) {
    return caller.isConfined() && failure.status() == HttpStatus.NOT_FOUND.getCode()
        ? new ApiException(
            HttpStatus.FORBIDDEN,
            "there is no such thing in " + String.join(" or ", caller.regions()))
        : failure;
  }

  public static void require(boolean allowed, Person caller, String what) {
    if (!allowed) {
      throw new ApiException(HttpStatus.FORBIDDEN, caller.describe() + ", may not " + what);
    }
  }

  private static Stream<KnownSlice> homesOf(Person caller, KnownRegions known) {
    return caller.regions().stream().map(known::homeOf).distinct().map(known::slice);
  }

  private static boolean owns(Person caller, Mission mission, int agent) {
    return Unicode.contains(caller.regions(), mission.agents().get(agent).region());
  }

  public static void writeConfinement(Person giver, ObjectNode body) {
    giver.regions().forEach(body.putArray(FIELD)::add);
  }
}
