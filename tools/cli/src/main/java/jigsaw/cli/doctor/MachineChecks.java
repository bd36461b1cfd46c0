package jigsaw.cli.doctor;

import java.util.List;
import java.util.stream.Collectors;
import jigsaw.cli.doctor.Finding.Check;
import tools.jackson.databind.JsonNode;

/**
 * Judges a node's {@link jigsaw.node.http.status.MachineFigures}. The needs are those of "Sizing"
 * in docs/cluster/cluster.md.
 */
final class MachineChecks {
  /** An agent may have two links to one node while it moves from one to the other. */
  private static final int FILES_PER_AGENT = 2;

  private static final int OWN_FILES = 1500;
  private static final int MIB_BESIDE_HEAP = 768;
  private static final int AGENTS_PER_CORE = 1500;

  /** A Violation waits for three syncs in a row, so beyond this they are most of its wait. */
  private static final double SLOW_SYNC_MS = 5;

  /** From this on, the other nodes take the disk for faulty and move its work away. */
  private static final double FAULTY_SYNC_MS = 100;

  private MachineChecks() {}

  static List<Finding> of(String subject, JsonNode machine) {
    return List.of(
        openFiles(new Check("open files", subject), machine),
        memory(new Check("memory", subject), machine),
        cores(new Check("cores", subject), machine),
        syncTime(new Check("sync time", subject), machine));
  }

  /** An upgrade leaves a node's jvm.options as the release that made its folder wrote them. */
  static Finding jvmOptions(String subject, JsonNode machine) {
    Check check = new Check("Java options", subject);
    String lacking =
        machine
            .path("lacks_options")
            .valueStream()
            .map(JsonNode::asString)
            .collect(Collectors.joining(" "));
    return lacking.isEmpty()
        ? check.ok("it has all that its release gives a new node")
        : check.warning(
            "it lacks options that its release gives a new node",
            "Unless you left them out on purpose, add these to its jvm.options and restart it: "
                + lacking);
  }

  private static Finding openFiles(Check check, JsonNode machine) {
    long agents = machine.path("held_agents").asLong();
    long needed = FILES_PER_AGENT * agents + OWN_FILES;
    long limit = machine.path("most_open_files").asLong();
    String found = "its limit is %d, and its agents need %d".formatted(limit, needed);
    return limit >= needed
        ? check.ok(found)
        : check.problem(
            found,
            "Raise the limit (ulimit -n, or LimitNOFILE under systemd), and restart the node.");
  }

  private static Finding memory(Check check, JsonNode machine) {
    long heap = machine.path("heap_mib").asLong();
    long advised = machine.path("advised_heap_mib").asLong();
    long memory = machine.path("memory_mib").asLong();
    long needed = Math.max(heap, advised) + MIB_BESIDE_HEAP;
    if (memory < needed) {
      return check.problem(
          "the machine or container has %d MiB, and the node may take %d".formatted(memory, needed),
          heap > advised && memory >= advised + MIB_BESIDE_HEAP
              ? "Give it more memory. Or, if it mirrors no region, set -Xmx%dm in its jvm.options."
                  .formatted(advised)
              : "Give it at least %d MiB.".formatted(needed));
    }
    return heap < advised
        ? check.warning(
            "its heap is %d MiB, and this fleet calls for %d".formatted(heap, advised),
            "Set -Xmx%dm in its jvm.options, and restart it.".formatted(advised))
        : check.ok("its heap is %d MiB, of the machine's %d".formatted(heap, memory));
  }

  private static Finding cores(Check check, JsonNode machine) {
    int agents = machine.path("held_agents").asInt();
    int needed = Math.max(1, Math.ceilDiv(agents, AGENTS_PER_CORE));
    int cores = machine.path("cores").asInt();
    String found = "it has %d, and its agents call for %d".formatted(cores, needed);
    return cores >= needed
        ? check.ok(found)
        : check.warning(found, "Give it more cores, or it may be slow to catch up after a fault.");
  }

  private static Finding syncTime(Check check, JsonNode machine) {
    if (!machine.has("sync_ms")) {
      return check.notChecked("it has synced nothing yet", "Ask again in a minute.");
    }
    double ms = machine.path("sync_ms").asDouble();
    String found = "a sync of its disk takes %.1f ms".formatted(ms);
    String advice =
        "Every Violation waits for three syncs. Move the node to a faster disk, or stop other work on this one.";
    if (ms >= FAULTY_SYNC_MS) {
      return check.problem(found, advice);
    }
    return ms > SLOW_SYNC_MS ? check.warning(found, advice) : check.ok(found);
  }
}
