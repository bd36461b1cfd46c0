package jigsaw.server.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import jigsaw.consensus.Group;
import jigsaw.consensus.GroupStatus;
import jigsaw.files.Json;
import jigsaw.files.VerdictJson;
import jigsaw.mission.control.Configuration;
import jigsaw.mission.query.MissionStatus;
import jigsaw.squad.AgentStatus;
import jigsaw.squad.Problem;
import jigsaw.squad.TierStatus;
import tools.jackson.databind.node.ObjectNode;

/** What supervisors and Prometheus ask. No label names an agent, a squad or a place. */
final class MonitoringEndpoints {
  private final int self;
  private final NodeServices services;
  private final DiskForecast disk;

  MonitoringEndpoints(int self, NodeServices services, DiskForecast disk) {
    this.self = self;
    this.services = services;
    this.disk = disk;
  }

  void ready(Context request, Reply reply) throws IOException {
    long version = services.administration().current().placement().version();
    List<String> lacks = Readiness.lacks(self, services, tier());
    if (!lacks.isEmpty()) {
      throw ApiException.unavailable(String.join("; ", lacks));
    }
    reply.document(
        Json.MAPPER.createObjectNode().put("state", "ready").put("placement_version", version));
  }

  /** Only what this node knows by itself, so that it answers while others are down. */
  void node(Context request, Reply reply) {
    TierStatus tier = tier();
    Configuration known = services.administration().current();
    Exposition out = new Exposition();
    out.add("serving", services.awaited().get().isEmpty());
    out.add("ready", Readiness.lacks(self, services, tier).isEmpty());
    out.add("mission_version", known.mission().version());
    out.add("placement_version", known.placement().version());
    out.add("disk_full", tier.diskFull());
    out.add("disk_free_bytes", disk.freeBytes());
    disk.daysLeft().ifPresent(days -> out.add("disk_days_left", days));
    services
        .neededFromMs()
        .get()
        .ifPresent(ms -> out.add("evidence_needed_from_seconds", ms / 1000));
    out.add("squads", tier.squads().size());
    out.add("squads_short_of_copies", tier.squads().stream().filter(s -> s.copies() < 3).count());
    addAgents(tier.agents(), out);
    for (GroupStatus group : services.groupStatuses().get()) {
      out.add("raft_has_leader", group.leader() != Group.NO_LEADER, "group", group.name());
      out.add("raft_leading", group.leader() == self, "group", group.name());
      out.add("raft_term", group.term(), "group", group.name());
      out.add("raft_applied_index", group.appliedIndex(), "group", group.name());
    }
    tier.counters().forEach((name, total) -> out.add(name + "_total", total));
    ObjectNode process = ProcessFigures.now();
    out.add("cpu_seconds_total", process.path("cpu_ms").asLong() / 1000.0);
    out.add("peak_memory_bytes", process.path("peak_memory_bytes").asLong());
    request.contentType(Exposition.CONTENT_TYPE).result(out.text());
  }

  /** The whole mission, the same from every node. It asks every shard. */
  void mission(Context request, Reply reply) {
    MissionStatus status = Reply.awaitSilently(services.queries().status());
    VerdictJson names = new VerdictJson(services.administration().current().mission());
    Exposition out = new Exposition();
    for (MissionStatus.Rule rule : status.rules()) {
      BiConsumer<String, Long> windows =
          (answer, count) ->
              out.add("windows", count, "rule", names.ruleName(rule.rule()), "answer", answer);
      windows.accept("clear", rule.clear());
      windows.accept("violation", rule.violation());
      windows.accept("unknown", rule.unknown() - rule.lost());
      windows.accept("lost", rule.lost());
      windows.accept("contradicted", rule.contradicted());
      windows.accept("unavailable", rule.unavailable());
    }
    out.add("blocking_agents", status.blockers().size());
    for (MissionStatus.Shard shard : status.shards()) {
      out.add("shard_available", shard.available(), "shard", Integer.toString(shard.shard()));
    }
    request.contentType(Exposition.CONTENT_TYPE).result(out.text());
  }

  private static void addAgents(List<AgentStatus> agents, Exposition out) {
    out.add("agents_connected", agents.stream().filter(AgentStatus::connected).count());
    for (Problem.Cause cause : Problem.Cause.values()) {
      Predicate<AgentStatus> has = a -> a.problems().stream().anyMatch(p -> p.cause() == cause);
      out.add(
          "agents_with_problem", agents.stream().filter(has).count(), "cause", Json.word(cause));
    }
    long worstMs = agents.stream().mapToLong(a -> Math.abs(a.clockOffsetMs())).max().orElse(0);
    out.add("largest_clock_offset_seconds", worstMs / 1000.0);
  }

  private TierStatus tier() {
    return Reply.awaitSilently(services.squads().get());
  }
}
