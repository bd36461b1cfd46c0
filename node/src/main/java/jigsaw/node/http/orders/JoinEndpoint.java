package jigsaw.node.http.orders;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.client.ClusterClient;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.control.admin.Administration;
import jigsaw.control.orders.Invitations;
import jigsaw.control.region.RegionAwayException;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.report.Coverage;
import jigsaw.core.rule.OlderAgents;
import jigsaw.core.scope.Briefing;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.Roster;
import jigsaw.files.text.Json;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Background;
import jigsaw.node.http.request.ConfirmedAnswers;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.JsonFields;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.Reply;
import jigsaw.operator.access.People;
import jigsaw.operator.access.Warrant;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Takes a robot's own public key in exchange for its join token, and gives it what it needs to run.
 */
public final class JoinEndpoint {
  /** It takes no operator's token. */
  public static final String PATH = "/v1/join";

  private static final long MAX_VALID_S = Duration.ofDays(30).toSeconds();

  /** An agent that is running with its last key has this long to be restarted. */
  private static final long GRACE_MS = Duration.ofDays(1).toMillis();

  private static final String PART = "join";
  private static final long COMMIT_PATIENCE_MS = 60_000;

  private final NodeServices services;
  private final Gateway gateway;
  private final Supplier<ClusterClient> cluster;
  private final Administration administration;

  public JoinEndpoint(NodeServices services, Supplier<ClusterClient> cluster, Gateway gateway) {
    this.gateway = gateway;
    this.cluster = cluster;
    this.services = services;
    administration = services.administration();
    gateway.define(PART, (_, asked) -> joinIfHome(asked));
    gateway.needNoShard(PART);
  }

  /** The order that makes a join token. */
  static AdminEndpoints.Action invite() {
    return AdminActions.of(
        body -> {
          List<String> agents =
              body.path("agents").valueStream().map(name -> name.asString("")).toList();
          String digest = JsonFields.text(body, "sha256");
          if (!body.path("agents").isArray()
              || agents.isEmpty()
              || !digest.matches("[0-9a-f]{64}")) {
            throw new IllegalArgumentException(
                "'agents' must list names, and 'sha256' be 64 hex digits");
          }
          return Invitations.invite(
              agents,
              digest,
              1000 * OrderFields.whole(body, "valid_s", 0, MAX_VALID_S),
              OrderWarrant.in(body).text());
        },
        "agents",
        "sha256",
        "valid_s");
  }

  public void join(Context request, Reply reply) throws IOException {
    String agent = Parameters.ofAnybody(request, "agent").parse("agent", name -> name, "");
    String digest =
        OperatorTokens.sha256(
            Objects.requireNonNullElse(request.header("Authorization"), "")
                .replaceFirst("^Bearer ", ""));
    Map<String, String> asked = new HashMap<>(Map.of("agent", agent, "digest", digest));
    String home = homeFor(asked);
    if (request.body().isBlank()) {
      throw ApiException.badRequest("the body must have the robot's 'key'");
    }
    asked.put("body", request.body());
    ObjectNode answer = reply.awaitOutcome(Background.inBackground(() -> ask(home, asked)));
    if (answer.isEmpty()) {
      throw ApiException.unavailable("the region of " + agent + " has just got other nodes");
    }
    reply.document(answer);
  }

  /** The nodes that a token names may no longer be those of its robot's region. */
  private String homeFor(Map<String, String> asked) {
    List<String> regions = new ArrayList<>(gateway.known().others());
    regions.addFirst(gateway.known().own());
    ApiException ifNone = unknownToken(asked.getOrDefault("agent", ""));
    for (String region : regions) {
      try {
        if (!ask(region, asked).isEmpty()) {
          return region;
        }
      } catch (RegionAwayException away) {
        ifNone = ApiException.unavailable(String.valueOf(away.getMessage()));
      }
    }
    throw ifNone;
  }

  private ObjectNode ask(String region, Map<String, String> asked) {
    return gateway.partOf(region, gateway.known().scopeOf(List.of()), PART, new Parameters(asked));
  }

  private static ApiException unknownToken(String agent) {
    return new ApiException(
        HttpStatus.UNAUTHORIZED, "this is not the latest join token of an agent named " + agent);
  }

  /**
   * The answer is empty if the agent is another region's, or nobody's. With no body it only checks
   * the token.
   */
  private ObjectNode joinIfHome(Parameters asked) {
    String agent = asked.text("agent");
    String digest = asked.text("digest");
    // This node's copy may lack a new token, or hold one that has been replaced.
    new ConfirmedAnswers(administration).require();
    Mission mission = administration.current().mission();
    int index = new Roster(mission).agentNamed(agent);
    if (mission.homes().isSlice() && (index < 0 || mission.isGuest(index))) {
      return Json.MAPPER.createObjectNode();
    } else if (!Invitations.knows(administration.current(), agent, digest)) {
      throw unknownToken(agent);
    } else if (asked.text("body").isEmpty()) {
      return Json.MAPPER.createObjectNode().put("home", true);
    }
    boolean knowsAllRuleTypes;
    try {
      JsonNode body = Json.STRICT.readTree(asked.text("body"));
      knowsAllRuleTypes = body.path("protocol").asInt(0) >= FromAgent.VERSION;
      String key = SecretActions.key(body, "key");
      long nowMs = services.clusterTimeMs().getAsLong();
      if (!Invitations.hasJoined(administration.current(), agent, digest, key, nowMs)) {
        Invitations.requireUsable(administration.current(), agent, digest, nowMs);
        requireMaker(administration.current(), agent, digest);
        boolean hasSpool = OrderFields.flag(body, "has_spool");
        if (!hasSpool) {
          requireUnusedLog(agent);
        }
        Order order =
            new Order(
                OperatorTokens.sha256(digest + key), agent, "agent-join", "It had a join token.");
        var _ =
            Reply.awaitSilently(
                administration.commit(
                    order,
                    (current, atMs) -> {
                      requireMaker(current, agent, digest);
                      return Invitations.join(agent, digest, key, hasSpool ? GRACE_MS : 0)
                          .applyTo(current, atMs);
                    }),
                COMMIT_PATIENCE_MS);
      }
    } catch (IllegalArgumentException | MalformedException | JacksonException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
    Configuration current = administration.current();
    ByteWriter placement = new ByteWriter();
    Roster roster = new Roster(current.mission());
    int log = roster.agentNamed(agent);
    current.placement().forAgent(roster, log).write(placement);
    Mission briefing =
        new Briefing(current.keys().withNewestKeys(current.mission()), log).mission();
    return Json.MAPPER
        .createObjectNode()
        .put(
            "mission",
            MissionCodec.encode(knowsAllRuleTypes ? briefing : OlderAgents.restate(briefing)))
        .put("placement", placement.toBytes())
        .put(
            "partner",
            current
                .regionMap()
                .partnerOf(current.region())
                .map(ToAgent.Partner::encode)
                .orElse(null));
  }

  /** The shard hears of a log only with its first marker, so this asks the squad's replicas. */
  private boolean hasEvents(int agent) {
    AtomicBoolean found = new AtomicBoolean();
    var _ = cluster.get().evidence(agent, _ -> found.set(true));
    return found.get();
  }

  /** A robot that began that log anew would give two accounts of its numbers. */
  private void requireUnusedLog(String name) {
    Mission mission = administration.current().mission();
    int agent = new Roster(mission).agentNamed(name);
    Coverage coverage =
        Reply.awaitSilently(services.queries().situationOf(agent)).agents().stream()
            .filter(each -> each.agent() == agent)
            .findFirst()
            .orElseThrow(() -> ApiException.unavailable("the agent's shard cannot be heard"));
    if (coverage.markedEndMs() > Coverage.initial(mission, agent).markedEndMs()
        || !coverage.received().isEmpty()
        || hasEvents(agent)) {
      throw new RefusedChangeException(
          "%s already has a log, and this robot has no spool for it. Give 'jigsaw agent reenrol' first, and then a new join token"
              .formatted(name));
    }
  }

  private static void requireMaker(Configuration current, String agent, String digest) {
    if (new People(current.settings())
        .hasEnded(Warrant.parse(Invitations.warrantOf(current, agent, digest)))) {
      throw new RefusedChangeException("the access of whoever made this join token has ended");
    }
  }
}
