package jigsaw.cli.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.cli.io.OrderOptions;
import jigsaw.client.ClusterClient;
import jigsaw.client.UnreachableException;
import jigsaw.client.admin.NodeBackup;
import jigsaw.files.text.InputException;
import jigsaw.wire.Placement;

/** Copies running nodes' data into one new folder. A node that fails does not stop the others. */
final class Backups {
  private final OrderOptions order;
  private final Path backup;
  private final boolean acceptLoss;
  private final List<String> failures = new ArrayList<>();

  Backups(OrderOptions order, Path backup, boolean acceptLoss) {
    NodeBackup.requireNew(backup);
    this.order = order;
    this.backup = backup;
    this.acceptLoss = acceptLoss;
  }

  /** Fails with the cause of each copy that is missing. */
  void requireWhole() {
    if (!failures.isEmpty()) {
      throw new UnreachableException(String.join("\n", failures));
    }
  }

  /** Copies those nodes of the region that orders go to. With none named, it copies all. */
  void backUp(List<String> named) {
    try {
      Placement first = placement();
      copy(first, named);
      if (named.isEmpty() && NodeBackup.mayMissASet(first, placement())) {
        failures.add(
            "squads or shards moved meanwhile, so %s may lack them. Run 'jigsaw cluster ready', and back up again"
                .formatted(backup));
      }
    } catch (UnreachableException e) {
      failures.add(String.valueOf(e.getMessage()));
    }
  }

  private Placement placement() {
    return ClusterClient.connect(order.folder()).placement();
  }

  private void copy(Placement placement, List<String> named) {
    for (int node : chosen(placement, named)) {
      Path copy = backup.resolve(placement.nodes().get(node).name());
      try {
        order.backUp(node, copy, acceptLoss);
        System.err.println((order.dryRun() ? "Would write " : "Wrote ") + copy);
      } catch (UnreachableException e) {
        failures.add(String.valueOf(e.getMessage()));
      }
    }
  }

  private static int[] chosen(Placement placement, List<String> names) {
    for (String name : names) {
      if (placement.indexOf(name) < 0) {
        throw new InputException(name, 0, "the cluster has no node of that name");
      }
    }
    return names.isEmpty()
        ? IntStream.range(0, placement.nodes().size()).filter(placement::holdsAnything).toArray()
        : names.stream().distinct().mapToInt(placement::indexOf).toArray();
  }
}
