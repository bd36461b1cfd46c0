package jigsaw.node.http.status;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.client.GatewayReport;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.text.Json;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.Reply;
import jigsaw.wire.keys.VerifyingKey;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The latest report of each gateway that this region's roster names. It is kept only in memory. */
public final class GatewayBoard {
  public static final String PATH = "/v1/" + GatewayReport.ROUTE;

  private static final int MAX_BODY_BYTES = 64 << 10;

  /** An older report may be a replay. */
  private static final long MOST_AGE_MS = 60_000;

  private record Heard(GatewayReport report, long atMs) {}

  private final Supplier<Configuration> current;
  private final Supplier<Roster> roster;
  private final LongSupplier clockMs;
  private final Map<String, Heard> heard = new ConcurrentHashMap<>();

  public GatewayBoard(
      Supplier<Configuration> current, Supplier<Roster> roster, LongSupplier clockMs) {
    this.current = current;
    this.roster = roster;
    this.clockMs = clockMs;
  }

  /** Takes a report that one of the gateway's robots has signed. */
  public void take(Context request, Reply reply) throws IOException {
    var _ = Parameters.ofAnybody(request);
    Configuration known = current.get();
    long nowMs = clockMs.getAsLong();
    ObjectNode answer = Json.MAPPER.createObjectNode();
    try {
      JsonNode body = Json.MAPPER.readTree(request.bodyInputStream().readNBytes(MAX_BODY_BYTES));
      String gateway = signerOf(body, known, nowMs);
      GatewayReport report = GatewayReport.of(Json.MAPPER.readTree(body.path("report").asString()));
      if (Math.abs(nowMs - report.timeMs()) > MOST_AGE_MS) {
        throw ApiException.badRequest("the report is not of the cluster's present time");
      }
      heard.merge(
          gateway,
          new Heard(report, nowMs),
          (held, fresh) -> fresh.report.timeMs() > held.report.timeMs() ? fresh : held);
      if (body.path("placement_version").asLong(0) < known.placement().version()) {
        ByteWriter placement = new ByteWriter();
        known.placement().write(placement);
        answer.put("placement", placement.toBytes());
      }
    } catch (JacksonException e) {
      throw ApiException.badRequest("the body is no gateway's report: " + Json.cause(e));
    }
    reply.document(answer);
  }

  private String signerOf(JsonNode body, Configuration known, long nowMs) {
    Mission mission = known.mission();
    String name = body.path("agent").asString("");
    int agent = roster.get().agentNamed(name);
    String report = body.path("report").asString("");
    byte[] signature = body.required("signature").binaryValue();
    if (agent >= 0
        && agent < mission.agents().size()
        && mission.agents().get(agent).hasGateway()
        && known.keys().forLinks(mission, agent, nowMs).stream()
            .flatMap(key -> VerifyingKey.ifUsable(key).stream())
            .anyMatch(key -> key.signedGatewayReport(mission.name(), name, report, signature))) {
      return mission.agents().get(agent).gateway();
    }
    throw new ApiException(
        HttpStatus.UNAUTHORIZED, "no robot of a gateway has signed it with its present key");
  }

  /** One for each gateway that still has a robot in service, in the order of their names. */
  public List<ObjectNode> rows() {
    Configuration known = current.get();
    Mission mission = known.mission();
    long nowMs = clockMs.getAsLong();
    Map<String, Integer> robots = new TreeMap<>();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      AgentSpec row = mission.agents().get(agent);
      if (row.hasGateway() && !mission.isGuest(agent) && !mission.service(agent).leaves()) {
        robots.merge(row.gateway(), 1, Integer::sum);
      }
    }
    return robots.entrySet().stream()
        .map(
            gateway ->
                row(gateway.getKey(), nowMs)
                    .put("region", known.region())
                    .put("robots", gateway.getValue()))
        .toList();
  }

  private ObjectNode row(String gateway, long nowMs) {
    ObjectNode row = Json.MAPPER.createObjectNode().put("gateway", gateway);
    Heard last = heard.get(gateway);
    if (last == null || nowMs - last.atMs > GatewayReport.SILENT_AFTER_MS) {
      return row.put("state", "silent")
          .put("reported_ms", last == null ? null : (Long) last.report.timeMs());
    }
    return row.put("state", last.report.brokerProblem() == null ? "up" : "no_broker")
        .setAll(last.report.toJson());
  }
}
