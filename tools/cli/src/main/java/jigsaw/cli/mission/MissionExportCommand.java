package jigsaw.cli.mission;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.RegionOption;
import jigsaw.client.ClusterFolder;
import jigsaw.client.admin.WholeMission;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.MissionFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = "Writes the cluster's latest mission as files, to edit and apply.")
final class MissionExportCommand implements Callable<Integer> {
  @Mixin private RegionOption cluster = new RegionOption();

  @Parameters(paramLabel = "DIR", description = "Files of the same names in it are replaced.")
  private Path folder = Path.of("");

  @Override
  public Integer call() {
    Mission stated = WholeMission.confirmed(cluster.folder());
    Path file = MissionFiles.write(stated, folder);
    SeenFile.of(stated).writeBeside(file, nameOf(cluster.folder()), stated.version());
    try (Output out = new Output()) {
      out.text(file.toString());
    }
    return 0;
  }

  /** Tells one cluster from another that runs the same mission. */
  static String nameOf(ClusterFolder folder) {
    return Long.toHexString(folder.trust().clusterId());
  }
}
