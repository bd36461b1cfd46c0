package jigsaw.node.http;

import io.javalin.http.Context;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import java.io.IOException;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import jigsaw.api.configuration.Configuration;
import jigsaw.client.reading.ShortLists;
import jigsaw.consensus.GroupStatus;
import jigsaw.consensus.log.Leader;
import jigsaw.evidence.query.AgentProblem;
import jigsaw.evidence.query.AgentStatus;
import jigsaw.evidence.query.TierLag;
import jigsaw.evidence.query.TierStatus;
import jigsaw.files.text.Json;
import jigsaw.net.ResourceGuard;
import jigsaw.net.SyncTimes;
import jigsaw.node.http.orders.Readiness;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.status.DiskForecast;
import jigsaw.node.http.status.GatewayBoard;
import jigsaw.node.http.status.MissionStatusEndpoint;
import jigsaw.node.http.status.ProcessFigures;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentTracker;
import jigsaw.operator.status.Overview;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What supervisors and Prometheus ask. No label names an agent, a squad or a place. */
@SuppressWarnings("LongDoubleConversion") // Prometheus has only doubles.
final class MonitoringEndpoints {
  /** Prometheus waits ten seconds by default, and a busy shard is waited for. */
  private static final long SCRAPE_PATIENCE_MS = 9000;

  private final int self;
  private final NodeServices services;
  private final DiskForecast disk;
  private final IncidentTracker tracker;
  private final MissionStatusEndpoint statuses;
  private final VerdictDelays delays;
  private final GatewayBoard gateways;

  MonitoringEndpoints(
      int self,
      NodeServices services,
      DiskForecast disk,
      IncidentTracker tracker,
      MissionStatusEndpoint statuses,
      VerdictDelays delays,
      GatewayBoard gateways) {
    this.gateways = gateways;
    this.tracker = tracker;
    this.statuses = statuses;
    this.delays = delays;
    this.self = self;
    this.services = services;
    this.disk = disk;
  }

  void ready(Context request, Reply reply) throws IOException {
    long version = services.administration().current().placement().version();
    boolean whole = new Parameters(request, "whole").flag("whole").orElse(true);
    List<String> lacks = Readiness.lacks(self, services, tier(), whole);
    if (!lacks.isEmpty()) {
      throw ApiException.unavailable(String.join("; ", lacks));
    }
    boolean paired = services.groupStatuses().get().stream().anyMatch(GroupStatus::paired);
    reply.document(
        Json.MAPPER
            .createObjectNode()
            .put("state", "ready")
            .put("paired", paired)
            .put("placement_version", version));
  }

  /** Whether it has caught up with the recent evidence, so that another node may be restarted. */
  boolean isReady() {
    return Readiness.lacks(self, services, tier(), false).isEmpty();
  }

  /** Only what this node knows by itself, so that it answers while others are down. */
  void node(Context request, Reply reply) throws IOException {
    TierStatus tier = tier();
    Configuration known = services.administration().current();
    Exposition out = new Exposition();
    out.flag("serving", "1 once the node serves.", services.awaited().get().isEmpty());
    out.flag(
        "ready",
        "1 once it has also caught up.",
        Readiness.lacks(self, services, tier, false).isEmpty());
    out.gauge("mission_version", "The mission version that it knows.", known.mission().version());
    out.gauge("placement_version", "The placement that it knows.", known.placement().version());
    out.gauge(
        "node_clock_offset_seconds",
        "Its machine's clock minus the cluster's time.",
        (services.clock().machineMs() - services.clock().nowMs()) / 1000.0);
    addStorage(tier, out);
    addLags(tier.lags(), out);
    addAgents(tier.agents(), out);
    addGateways(out);
    addGroups(out);
    addShards(known.placement().shardCount(), tracker::hears, out);
    if (tracker.isCurrent()) {
      Gauge open = out.gauge("open_incidents", "Absent while the node is behind the feed.", "kind");
      Incident.countByKind(tracker.open())
          .forEachEntry((kind, count) -> open.labelValues(kind).set(count.asLong()));
    }
    out.add(delays.histogram());
    tier.counters()
        .forEach(
            (name, total) ->
                out.counter(
                    name, "Since the node started: " + name.replace('_', ' ') + ".", total));
    ObjectNode process = ProcessFigures.now();
    out.counter(
        "cpu_seconds", "CPU time of the process.", process.path("cpu_ms").asLong() / 1000.0);
    out.gauge(
        "peak_memory_bytes",
        "Largest resident size of the process.",
        process.path("peak_memory_bytes").asLong());
    out.send(reply);
  }

  /** The whole mission, the same from every node. It asks every shard. */
  void mission(Context request, Reply reply) throws IOException {
    JsonNode status = Reply.awaitSilently(statuses.status(request), SCRAPE_PATIENCE_MS);
    Exposition out = new Exposition();
    Gauge windows =
        out.gauge("windows", "Places times windows, since the mission began.", "rule", "answer");
    for (JsonNode rule : status.path("rules")) {
      for (Overview.State state : Overview.State.values()) {
        long ofOthers = state == Overview.State.UNKNOWN ? rule.path("lost").asLong() : 0;
        windows
            .labelValues(rule.path("rule").asString(), Json.word(state))
            .set(rule.path(Json.word(state)).asLong() - ofOthers);
      }
    }
    Gauge places =
        out.gauge("places", "Places, or for limits agents, by their state now.", "rule", "answer");
    JsonNode overview = status.path("now");
    out.flag(
        "all_clear",
        "1 if all is Clear now, and no incident or blocker needs attention.",
        overview.path("all_clear").asBoolean());
    for (JsonNode rule : overview.path("rules")) {
      for (Overview.State state : Overview.State.values()) {
        places
            .labelValues(rule.path("rule").asString(), Json.word(state))
            .set(rule.path(Json.word(state)).asLong());
      }
    }
    out.gauge(
        "blocking_agents",
        "Agents that verdicts wait for.",
        ShortLists.totalOf(status, "blockers"));
    Gauge shards = shardGauge(out);
    status
        .path("shards")
        .forEach(
            shard ->
                shards
                    .labelValues(shard.path("shard").asString())
                    .set(shard.path("available").asBoolean() ? 1 : 0));
    out.send(reply);
  }

  private static Gauge shardGauge(Exposition out) {
    return out.gauge("shard_available", "1 if this node hears the shard deciding.", "shard");
  }

  private static void addShards(int count, IntPredicate available, Exposition out) {
    Gauge gauge = shardGauge(out);
    for (int shard = 0; shard < count; shard++) {
      gauge.labelValues(Integer.toString(shard)).set(available.test(shard) ? 1 : 0);
    }
  }

  private void addStorage(TierStatus tier, Exposition out) {
    out.flag("disk_full", "1 while it refuses evidence for lack of space.", tier.diskFull());
    out.flag(
        "short_of_resources",
        "1 while it lacks open files, memory or threads.",
        !ResourceGuard.ofProcess().shortages().isEmpty());
    out.gauge("disk_free_bytes", "Free space in its data folder.", disk.freeBytes());
    SyncTimes.ofProcess()
        .medianMs()
        .ifPresent(ms -> out.gauge("disk_sync_seconds", "Median of its latest syncs.", ms / 1000));
    disk.daysLeft()
        .ifPresent(days -> out.gauge("disk_days_left", "Days until its disk is full.", days));
    services
        .neededFromMs()
        .get()
        .ifPresent(
            ms ->
                out.gauge(
                    "evidence_needed_from_seconds",
                    "The Unix time from which nothing may expire.",
                    ms / 1000.0));
    out.gauge("squads", "Squads of which it is a replica.", tier.squads().size());
    out.gauge(
        "squads_short_of_copies",
        "Its squads with fewer than three copies.",
        tier.squads().stream().filter(squad -> squad.copies() < 3).count());
  }

  private void addGateways(Exposition out) {
    List<ObjectNode> rows = gateways.rows();
    if (rows.isEmpty()) {
      return;
    }
    Gauge reports = out.gauge("gateway_up", "1 if the gateway reports to this node.", "gateway");
    Gauge hears = out.gauge("gateway_hears_broker", "1 if it also hears its broker.", "gateway");
    Gauge robots =
        out.gauge(
            "gateway_robots",
            "Its robots: served, heard in the last minute, or off time.",
            "gateway",
            "state");
    Counter messages =
        out.counter(
            "gateway_messages",
            "Since it started: all, refused, or for robots that it does not serve.",
            "gateway",
            "fate");
    for (ObjectNode row : rows) {
      String name = row.path("gateway").asString();
      String state = row.path("state").asString();
      reports.labelValues(name).set(state.equals("silent") ? 0 : 1);
      hears.labelValues(name).set(state.equals("up") ? 1 : 0);
      robots.labelValues(name, "served").set(row.path("robots").asInt());
      if (!state.equals("silent")) {
        robots.labelValues(name, "heard").set(row.path("robots_heard").asInt());
        robots.labelValues(name, "off_time").set(row.path("robots_off_time").asInt());
        messages.labelValues(name, "all").inc(Math.max(0, row.path("messages").asLong()));
        messages
            .labelValues(name, "refused")
            .inc(Math.max(0, row.path("refused_messages").asLong()));
        messages
            .labelValues(name, "unserved")
            .inc(Math.max(0, row.path("unserved_messages").asLong()));
      }
    }
  }

  private static void addLags(List<TierLag> lags, Exposition out) {
    Gauge behind =
        out.gauge(
            "tier_behind_seconds", "How long its work waits for a tier that is behind.", "tier");
    Gauge waiting =
        out.gauge("tier_waiting", "The events or facts that wait for such a tier.", "tier");
    Gauge left =
        out.gauge(
            "tier_catch_up_seconds",
            "Until the tier has caught up, or -1 while its backlog is not shrinking.",
            "tier");
    for (TierLag lag : lags) {
      behind.labelValues(lag.tier()).set(lag.behindMs() / 1000.0);
      waiting.labelValues(lag.tier()).set(lag.waiting());
      left.labelValues(lag.tier())
          .set(lag.catchUpMs() == TierLag.NEVER ? -1 : lag.catchUpMs() / 1000.0);
    }
  }

  private void addGroups(Exposition out) {
    Gauge led = out.gauge("raft_has_leader", "1 if the group has a leader.", "group");
    Gauge leading = out.gauge("raft_leading", "1 if this node leads the group.", "group");
    Gauge term = out.gauge("raft_term", "The group's term.", "group");
    Gauge applied = out.gauge("raft_applied_index", "The last entry that it applied.", "group");
    for (GroupStatus group : services.groupStatuses().get()) {
      led.labelValues(group.name()).set(group.leader() != Leader.NONE ? 1 : 0);
      leading.labelValues(group.name()).set(group.leader() == self ? 1 : 0);
      term.labelValues(group.name()).set(group.term());
      applied.labelValues(group.name()).set(group.appliedIndex());
    }
  }

  private static void addAgents(List<AgentStatus> agents, Exposition out) {
    out.gauge(
        "agents_connected",
        "Agents with a link to it.",
        agents.stream().filter(AgentStatus::connected).count());
    Gauge troubled =
        out.gauge("agents_with_problem", "Agents whose input it has faulted.", "cause");
    for (AgentProblem.Cause cause : AgentProblem.Cause.values()) {
      Predicate<AgentStatus> has = a -> a.problems().stream().anyMatch(p -> p.cause() == cause);
      troubled.labelValues(Json.word(cause)).set(agents.stream().filter(has).count());
    }
    long worstMs = agents.stream().mapToLong(a -> Math.abs(a.clockOffsetMs())).max().orElse(0);
    out.gauge(
        "largest_clock_offset_seconds",
        "How far its agents' worst clock is off.",
        worstMs / 1000.0);
  }

  private TierStatus tier() {
    return Reply.awaitSilently(services.squads().get());
  }
}
