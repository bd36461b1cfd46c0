package jigsaw.cli.mission;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import jigsaw.cli.io.ClusterOption;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterClient;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.MissionFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = "Writes the cluster's latest mission as files, to edit and apply.")
final class MissionExportCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Parameters(paramLabel = "DIR", description = "Files of the same names in it are replaced.")
  private Path folder = Path.of("");

  @Override
  public Integer call() {
    Mission mission = ClusterClient.connect(cluster.folder()).requireConfirmed().mission();
    try (Output out = new Output()) {
      out.text(MissionFiles.write(StatedMission.latest(mission), folder).toString());
    }
    return 0;
  }
}
