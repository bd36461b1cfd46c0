package jigsaw.cli.mission;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import jigsaw.files.text.Times;
import jigsaw.robot.importing.NewFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "init",
    description = "Writes a small mission that starts now, with scenarios that test it.")
public final class InitCommand implements Callable<Integer> {
  private static final List<String> FILES =
      List.of("mission.yaml", "roster.csv", "sites.geojson", "zones.geojson", "scenarios.txt");

  private static final List<String> FILES_WITH_GATEWAY =
      List.of(
          "mission.yaml",
          "gateway/roster.csv",
          "sites.geojson",
          "zones.geojson",
          "gateway/gateway.yaml",
          "gateway/robots.py");

  @Option(
      names = "--gateway",
      description = "For two robots that publish MQTT, with a gateway's file.")
  private boolean gateway;

  @Parameters(paramLabel = "DIR", description = "The folder to write.")
  private Path folder = Path.of("");

  @Override
  public Integer call() throws IOException {
    String starts = Times.format(Instant.now().truncatedTo(ChronoUnit.MINUTES).toEpochMilli());
    List<String> written = new ArrayList<>();
    try (NewFiles files = new NewFiles(folder)) {
      for (String name : gateway ? FILES_WITH_GATEWAY : FILES) {
        written.add(name.substring(name.indexOf('/') + 1));
        try (InputStream in =
            Objects.requireNonNull(
                InitCommand.class.getResourceAsStream("/jigsaw/cli/init/" + name))) {
          Files.writeString(
              files.add(written.getLast()),
              new String(in.readAllBytes(), StandardCharsets.UTF_8).replace("STARTS", starts));
        }
      }
      files.keep();
    }
    System.err.println("Wrote " + String.join(", ", written) + ".");
    System.err.println(
        gateway
            ? "Next: jigsaw cluster up c --mission " + folder.resolve("mission.yaml")
            : "Next: jigsaw mission test "
                + folder.resolve("mission.yaml")
                + " "
                + folder.resolve("scenarios.txt"));
    return 0;
  }
}
