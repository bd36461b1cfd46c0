package jigsaw.cli.doctor;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import jigsaw.cli.doctor.Finding.Check;
import jigsaw.client.reading.ShortLists;
import tools.jackson.databind.JsonNode;

/**
 * Judges a running cluster by two of its status documents, which show the CPU used between them.
 */
final class ClusterChecks {
  static final String CLUSTER = "the cluster";

  /** A node's clock that is this far off has no time service, or another one than the rest. */
  private static final long CLOCK_OFF_MS = 100;

  private static final double FEW_DAYS = 3;
  static final double SOME_DAYS = 14;
  static final String MORE_DISK =
      "Enlarge the disk, or let evidence expire sooner with 'jigsaw retention'.";

  /** While one of three nodes is down, the others take its agents, and later fill it again. */
  private static final double MOST_CPU_SHARE = 0.5;

  /** A node compiles its code at first, which says nothing about its later load. */
  private static final Duration WARMING_UP = Duration.ofMinutes(2);

  private static final long MIRROR_BEHIND_MS = 2000;

  private ClusterChecks() {}

  static List<Finding> of(JsonNode before, JsonNode status, Duration between) {
    List<Finding> findings = new ArrayList<>();
    for (JsonNode node : status.path("nodes")) {
      String name = node.path("node").asString();
      findings.add(state(new Check("state", name), node));
      if (!node.has("process")) {
        continue;
      }
      findings.add(clock(new Check("clock", name), node));
      if (node.has("disk_full")) {
        findings.add(disk(new Check("disk", name), node));
      }
      if (node.has("machine")) {
        findings.addAll(MachineChecks.of(name, node.path("machine")));
        findings.add(MachineChecks.jvmOptions(name, node.path("machine")));
        long nowMs = status.at("/now/now_ms").asLong();
        findings.add(cpu(new Check("spare CPU", name), rowOf(node, before), node, between, nowMs));
      } else {
        findings.add(
            new Check("machine", name)
                .notChecked(
                    "it is starting, or its release does not describe its machine",
                    "Run 'jigsaw doctor NODE_DIR' on that machine."));
      }
    }
    findings.add(copies(new Check("copies", CLUSTER), status));
    for (JsonNode shard : status.path("shards")) {
      findings.add(shard(new Check("verdicts", "shard " + shard.path("shard").asString()), shard));
    }
    for (JsonNode mirror : status.path("mirrors")) {
      findings.add(mirror(new Check("mirror", mirror.path("region").asString()), mirror));
      if (mirror.has("shortage")) {
        findings.add(
            new Check("room for a take-over", mirror.path("region").asString())
                .warning(
                    mirror.path("shortage").asString(),
                    "Give the partner's nodes enough for both regions, before they have to serve both."));
      }
    }
    return findings;
  }

  private static JsonNode rowOf(JsonNode node, JsonNode status) {
    return status
        .path("nodes")
        .valueStream()
        .filter(row -> row.path("node").equals(node.path("node")))
        .findAny()
        .orElse(node);
  }

  private static Finding state(Check check, JsonNode node) {
    if (node.has("reason")) {
      return check.problem(
          "it cannot be reached: " + node.path("reason").asString(),
          "Start it or restore its link. If it is gone for good, replace it with 'cluster add' and 'cluster drain'.");
    }
    if (!node.path("state").asString().equals("serving")) {
      String awaited = joined(node.path("awaited"));
      return check.problem(
          "it does not serve yet" + (awaited.isEmpty() ? "" : ": " + awaited),
          "Start any node that is down, and run 'jigsaw cluster ready'.");
    }
    if (!node.path("shortages").isEmpty()) {
      return check.problem(
          "it is " + joined(node.path("shortages")), "Raise that limit, and restart the node.");
    }
    return node.path("behind").isEmpty()
        ? check.ok("it serves, and keeps up")
        : check.warning(
            "it is behind with its work",
            "See in 'jigsaw status' whether it is catching up. If not, give the nodes more cores, or add nodes.");
  }

  private static Finding clock(Check check, JsonNode node) {
    long offsetMs = node.path("clock_offset_ms").asLong(0);
    String found = "it is %+d ms from the cluster's time".formatted(offsetMs);
    return Math.abs(offsetMs) < CLOCK_OFF_MS
        ? check.ok(found)
        : check.warning(found, "Give all nodes one source of time, by NTP.");
  }

  private static Finding disk(Check check, JsonNode node) {
    if (node.path("disk_full").asBoolean()) {
      return check.problem(
          "it is full, so the node refuses evidence",
          "Free some space, enlarge the disk, or shorten 'jigsaw retention'.");
    }
    return node.has("days_left")
        ? daysOfDisk(check, node.path("days_left").asDouble())
        : check.ok(
            "it has %d MiB free, and the node has seen no growth"
                .formatted(node.path("disk_free_bytes").asLong(0) >> 20));
  }

  private static Finding daysOfDisk(Check check, double days) {
    String found = "it has room for about %.1f more days of evidence".formatted(days);
    if (days < FEW_DAYS) {
      return check.problem(found, MORE_DISK);
    }
    return days < SOME_DAYS ? check.warning(found, MORE_DISK) : check.ok(found);
  }

  private static Finding cpu(
      Check check, JsonNode before, JsonNode node, Duration between, long nowMs) {
    long machineMs = nowMs + node.path("clock_offset_ms").asLong(0);
    long ageMs = machineMs - node.at("/process/started").asLong();
    if (ageMs < WARMING_UP.toMillis() || !before.has("process")) {
      return check.notChecked("it has only just started", "Ask again in two minutes.");
    }
    long usedMs = node.at("/process/cpu_ms").asLong() - before.at("/process/cpu_ms").asLong();
    double used = (double) usedMs / between.toMillis();
    int cores = node.at("/machine/cores").asInt();
    String found = "it uses %.1f of its %d cores".formatted(used, cores);
    return used <= MOST_CPU_SHARE * cores
        ? check.ok(found)
        : check.warning(
            found + ", which leaves too little for when another node fails",
            "Give the nodes more cores, or add three and run 'cluster rebalance'.");
  }

  private static Finding copies(Check check, JsonNode status) {
    long squads = ShortLists.totalOf(status, "short_of_copies");
    return squads == 0
        ? check.ok("no squad is known to lack any of its three")
        : check.problem(
            "squads with fewer than three: " + squads,
            "Start or replace the nodes that are down. Stop no other until 'jigsaw cluster ready' returns.");
  }

  private static Finding shard(Check check, JsonNode shard) {
    return shard.path("available").asBoolean()
        ? check.ok("they are being decided")
        : check.problem(
            "its places get none",
            "Start its nodes, or restore their links. 'jigsaw status' says what those that run await.");
  }

  private static Finding mirror(Check check, JsonNode mirror) {
    if (!mirror.hasNonNull("partner")) {
      return check.warning(
          "no other region keeps a copy of it",
          "Give another region machines of its own, by 'cluster add-region' or 'cluster hand-back'.");
    }
    String partner = mirror.path("partner").asString();
    String advice = "Check the link to " + partner + ", and the disks of its nodes.";
    if (mirror.has("refusal")) {
      return check.problem(mirror.path("refusal").asString(), advice);
    }
    if (!mirror.hasNonNull("lag_ms")) {
      return check.warning("its copy at " + partner + " is not known to be whole", advice);
    }
    long lagMs = mirror.path("lag_ms").asLong();
    String found = "its copy at %s is %.1f s behind".formatted(partner, lagMs / 1000.0);
    return lagMs > MIRROR_BEHIND_MS ? check.warning(found, advice) : check.ok(found);
  }

  private static String joined(JsonNode texts) {
    return texts.valueStream().map(JsonNode::asString).collect(Collectors.joining("; "));
  }
}
