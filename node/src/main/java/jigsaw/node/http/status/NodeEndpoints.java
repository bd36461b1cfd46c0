package jigsaw.node.http.status;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.client.folder.NodeHeap;
import jigsaw.control.orders.RetentionSetting;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.Restores;
import jigsaw.core.bytes.Release;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.evidence.query.AgentProblem;
import jigsaw.evidence.query.AgentStatus;
import jigsaw.evidence.query.SquadStatus;
import jigsaw.evidence.query.TierLag;
import jigsaw.evidence.query.TierStatus;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.net.ResourceGuard;
import jigsaw.node.http.orders.MirrorEndpoints;
import jigsaw.node.http.orders.RetentionActions;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Rights;
import jigsaw.node.roles.Pairs;
import jigsaw.wire.Placement;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What a node says of itself. */
public final class NodeEndpoints {
  private final String name;
  private final Mission mission;
  private final Roster roster;
  private final NodeServices services;
  private final RecentTierStatus recent;
  private final DiskForecast disk;
  private final GatewayBoard gateways;

  public NodeEndpoints(
      String name,
      Mission mission,
      Roster roster,
      NodeServices services,
      RecentTierStatus recent,
      DiskForecast disk,
      GatewayBoard gateways) {
    this.gateways = gateways;
    this.recent = recent;
    this.disk = disk;
    this.name = name;
    this.mission = mission;
    this.roster = roster;
    this.services = services;
  }

  public void health(Context request, Reply reply) throws IOException {
    List<String> awaited = services.awaited().get();
    if (!awaited.isEmpty()) {
      throw ApiException.unavailable(String.join("; ", awaited));
    }
    reply.document(describe(awaited));
  }

  public void node(Context request, Reply reply) throws IOException {
    ObjectNode document = describe(services.awaited().get());
    Parameters parameters = new Parameters(request, "clocks", "recent");
    if (!Rights.seesAllOf(parameters.caller(), mission)) {
      // Commands need these to give a confined admin's orders.
      reply.document(
          document.retain("node", "state", "history", "restore_doubt", "restore_doubt_since"));
      return;
    }
    Supplier<CompletableFuture<TierStatus>> source =
        parameters.flag("recent").orElse(false) ? recent : services.squads();
    TierStatus tier;
    try {
      tier = Reply.awaitSilently(source.get());
    } catch (ApiException stillRecovering) {
      reply.document(document.put("state", "waiting"));
      return;
    }
    document.put("disk_full", tier.diskFull());
    ArrayNode behind = document.putArray("behind");
    tier.lags().stream().filter(lag -> lag.behindMs() > 0).forEach(lag -> behind.add(toJson(lag)));
    MirrorEndpoints.describe(services, document);
    OptionalLong keepMs = RetentionSetting.keepMs(services.administration().current());
    document.put("retention", RetentionActions.describe(keepMs));
    long expiredMs = services.expiredThroughMs().getAsLong();
    if (expiredMs > 0) {
      document.put("expired_through", Times.format(expiredMs));
    }
    services.neededFromMs().get().ifPresent(ms -> document.put("needed_from", Times.format(ms)));
    document.put("disk_free_bytes", disk.freeBytes());
    disk.daysLeft().ifPresent(days -> document.put("days_left", Math.floor(days * 10) / 10));
    if (parameters.parse("clocks", Boolean::parseBoolean, false)) {
      ObjectNode clocks = document.putObject("clock_offsets_ms");
      tier.agents().stream()
          .filter(agent -> agent.lastHeardMs() > 0)
          .forEach(
              agent ->
                  clocks.put(mission.agents().get(agent.agent()).name(), agent.clockOffsetMs()));
    }
    document.put("agents_connected", tier.agents().stream().filter(AgentStatus::connected).count());
    ArrayNode squads = document.putArray("squads");
    for (SquadStatus squad : tier.squads()) {
      ObjectNode entry = squads.addObject().put("squad", roster.squadName(squad.squad()));
      entry.put("reconciled", squad.reconciled()).put("copies", squad.copies());
    }
    Placement placement = services.administration().current().placement();
    int fleet = mission.agents().size();
    int evenShare = NodeHeap.heldOf(fleet, placement.nodes().size());
    // A spare holds nothing yet, and must be able to take a share.
    document.set(
        "machine", MachineFigures.ofRunningNode(fleet, Math.max(tier.agents().size(), evenShare)));
    ObjectNode without = document.putObject("holds_all_without");
    Pairs.holdsAllWithout(
            placement.indexOf(name), placement, services.groupStatuses().get(), tier.squads())
        .forEach((other, holds) -> without.put(placement.nodes().get(other).name(), holds));
    ArrayNode problems = document.putArray("problems");
    for (AgentStatus agent : tier.agents()) {
      for (AgentProblem problem : agent.problems()) {
        problems.add(toJson(problem).put("agent", mission.agents().get(agent.agent()).name()));
      }
    }
    gateways.rows().forEach(row -> document.withArray("gateways").add(row));
    ObjectNode counters = document.putObject("counters");
    new TreeMap<>(tier.counters()).forEach(counters::put);
    reply.document(document);
  }

  private static ObjectNode toJson(TierLag lag) {
    ObjectNode entry = Json.MAPPER.createObjectNode().put("tier", lag.tier());
    entry.put("by_ms", lag.behindMs()).put("waiting", lag.waiting());
    return lag.catchUpMs() == TierLag.NEVER ? entry : entry.put("caught_up_in_ms", lag.catchUpMs());
  }

  static ObjectNode toJson(AgentProblem problem) {
    return Json.MAPPER
        .createObjectNode()
        .put("cause", Json.word(problem.cause()))
        .put("detail", problem.detail())
        .put("at", Times.format(problem.atMs()));
  }

  private ObjectNode describe(List<String> awaited) {
    ObjectNode document = Json.MAPPER.createObjectNode().put("node", name);
    document.put("state", awaited.isEmpty() ? "serving" : "waiting");
    awaited.forEach(document.putArray("awaited")::add);
    Configuration known = services.administration().current();
    document.put("history", Restores.history(known));
    Restores.describeDoubt(known).ifPresent(doubt -> document.put("restore_doubt", doubt));
    Restores.doubtSinceMs(known)
        .ifPresent(sinceMs -> document.put("restore_doubt_since", Times.format(sinceMs)));
    NodeChanges.drained(known).stream()
        .map(node -> known.placement().nodes().get(node).name())
        .forEach(document.putArray("drained")::add);
    document.put("clock_offset_ms", services.clock().machineMs() - services.clock().nowMs());
    Release release = Release.current();
    document
        .put("release", release.name())
        .put("format", release.formatInUse())
        .put("newest_format", release.newestFormat());
    ResourceGuard.ofProcess().shortages().forEach(document.putArray("shortages")::add);
    document.set("process", ProcessFigures.now());
    return document;
  }
}
