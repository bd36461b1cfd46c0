package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.sample.Borderland;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Times;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another operator may have given the same permit in a region that is now away. */
@Tag("slow")
class PermitEndTest {
  @TempDir Path scratch;

  @Test
  void itEndsWhereItCanAndExitsFourForTheRest() throws Exception {
    Path file = MissionFiles.write(Borderland.mission(), scratch.resolve("files"));
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("starts: .*", "starts: " + Times.format(System.currentTimeMillis())));
    try (RunningRegions regions =
        new RunningRegions(
            scratch.resolve("c"), MissionFiles.read(file), List.of("west", "east"))) {
      regions.up();
      Jigsaw.succeed(
          order(
              "add",
              "job",
              "--rule=radio",
              "--place=west",
              "--agents=w-1",
              "--from=now",
              "--to=+1h"));
      regions.processes("east").down();

      Jigsaw.Outcome ending = Jigsaw.run(order("end", "job"));

      assertThat(ending.out()).contains("permit job ends");
      assertThat(ending.status()).as(ending.err()).isEqualTo(4);
    }
  }

  private Object[] order(String... words) {
    return Stream.of(
            Stream.of("permit"),
            Stream.of(words),
            Stream.of("--reason=a test", "--cluster=" + scratch.resolve("c")))
        .flatMap(some -> some)
        .toArray();
  }
}
