package jigsaw.node.http.status;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import jigsaw.client.NodeFolder;
import jigsaw.client.folder.NodeHeap;
import jigsaw.files.text.Json;
import jigsaw.net.SyncTimes;
import tools.jackson.databind.node.ObjectNode;

/** What a node's machine gives it, beside the work that it has. {@code jigsaw doctor} judges it. */
public final class MachineFigures {
  private MachineFigures() {}

  /** Those of the node that runs in this process. */
  static ObjectNode ofRunningNode(int fleet, int heldAgents) {
    List<String> options = ManagementFactory.getRuntimeMXBean().getInputArguments();
    long heapMib = Runtime.getRuntime().maxMemory() >> 20;
    return of(fleet, heldAgents, heapMib, options, SyncTimes.ofProcess());
  }

  /** Those of a node that runs, or would run, under this process's limits. */
  public static ObjectNode of(
      int fleet, int heldAgents, long heapMib, List<String> jvmOptions, SyncTimes syncs) {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    ObjectNode figures =
        Json.MAPPER
            .createObjectNode()
            .put("held_agents", heldAgents)
            .put("cores", Runtime.getRuntime().availableProcessors())
            .put("most_open_files", system.getMaxFileDescriptorCount())
            .put("memory_mib", system.getTotalMemorySize() >> 20)
            .put("heap_mib", heapMib)
            .put("advised_heap_mib", NodeHeap.mibFor(fleet, heldAgents));
    syncs.medianMs().ifPresent(ms -> figures.put("sync_ms", ms));
    NodeFolder.usualJvmOptionsBeyond(jvmOptions).forEach(figures.putArray("lacks_options")::add);
    return figures;
  }
}
