package jigsaw.cli.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jigsaw.client.ClusterFolder;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.InputException;
import jigsaw.local.Layout;
import jigsaw.local.NewFolders;
import jigsaw.wire.Placement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "init",
    description = "Writes the folder of a cluster for real machines, and starts nothing.")
final class ClusterInitCommand implements Callable<Integer> {
  private static final Pattern MACHINE = Pattern.compile("([A-Za-z0-9][A-Za-z0-9.-]*)(?:@(\\S+))?");

  @Parameters(paramLabel = "DIR", description = "The folder to make.")
  private Path dir = Path.of("");

  @Option(
      names = "--mission",
      paramLabel = "MISSION",
      required = true,
      description = "The mission file.")
  private Path missionFile = Path.of("");

  @Option(
      names = "--hosts",
      paramLabel = "HOST[@SITE]",
      split = ",",
      description = "Each node's host name or IPv4 address. Copies go to different sites.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--region",
      paramLabel = "NAME=HOST[@SITE],...",
      description =
          "In place of --hosts: gives a region of the roster three or more nodes of its own. May be repeated.")
  private List<String> regions = new ArrayList<>();

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "Agents use P, peers P+1 and operators P+2. Default: ${DEFAULT-VALUE}.")
  private int basePort = 7400;

  @Mixin private StripesOption stripes = new StripesOption();

  @Override
  public Integer call() {
    if (hosts.isEmpty() == regions.isEmpty()) {
      throw new InputException("--hosts", 0, "give either this or --region");
    }
    List<Layout.Machine> machines = hosts.stream().map(host -> machine("--hosts", host)).toList();
    SequencedMap<String, List<Placement.Node>> nodes =
        Layout.ofRegions(machinesOfRegions(), basePort);
    Mission mission = MissionFiles.read(missionFile, System.err::println);
    ClusterFolder folder =
        regions.isEmpty()
            ? NewFolders.ofCluster(
                dir, mission, Layout.of(mission, machines, basePort, stripes.count()))
            : NewFolders.ofCluster(dir, mission, nodes, stripes.count());
    RegionNotes.of(folder).forEach(System.err::println);
    System.err.println("Copy each node's folder to its machine, and there run:");
    for (Placement.Node node : folder.placement().nodes()) {
      System.err.printf(
          "  %s: jigsaw node %s%n", node.host(), dir.resolve("nodes").resolve(node.name()));
    }
    return 0;
  }

  private SequencedMap<String, List<Layout.Machine>> machinesOfRegions() {
    SequencedMap<String, List<Layout.Machine>> machines = new LinkedHashMap<>();
    for (String text : regions) {
      Map.Entry<String, List<Layout.Machine>> own = regionIn("--region", text);
      if (machines.put(own.getKey(), own.getValue()) != null) {
        throw new InputException("--region", 0, own.getKey() + " is given twice");
      }
    }
    return machines;
  }

  /** Reads NAME=HOST[@SITE],... */
  static Map.Entry<String, List<Layout.Machine>> regionIn(String option, String text) {
    int sign = text.lastIndexOf('=');
    if (sign < 1) {
      throw new InputException(option, 0, "'" + text + "' is not NAME=HOST,HOST,HOST");
    }
    return Map.entry(
        text.substring(0, sign),
        Stream.of(text.substring(sign + 1).split(",", -1))
            .map(host -> machine(option, host))
            .toList());
  }

  private static Layout.Machine machine(String option, String text) {
    Matcher parts = MACHINE.matcher(text);
    if (!parts.matches()) {
      throw new InputException(option, 0, "'" + text + "' is not HOST or HOST@SITE");
    }
    return new Layout.Machine(parts.group(1), Objects.requireNonNullElse(parts.group(2), "main"));
  }
}
