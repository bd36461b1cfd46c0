package jigsaw.cli.io;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import jigsaw.files.text.InputException;
import jigsaw.files.text.TextFile;
import jigsaw.robot.mavlink.Camera;
import jigsaw.robot.mavlink.packet.Signing;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What an operator says of a MAVLink vehicle, whether it is heard live or read from a log. */
public final class MavlinkOptions {
  @Option(
      names = "--camera",
      paramLabel = "ID[:WORD]",
      split = ",",
      description =
          "Each camera's MAVLink component, or 1 if it is wired to the autopilot. Add :stills,"
              + " :no-streams or :no-totals for what it does not do, as in 1:stills.")
  private List<String> cameras = new ArrayList<>();

  @Option(
      names = "--signing-key",
      paramLabel = "FILE",
      description = "Holds the MAVLink key as 64 hex digits. Only packets signed with it count.")
  private @Nullable Path keyFile;

  public Set<Camera> cameras() {
    try {
      List<Camera> named = cameras.stream().map(Camera::parse).toList();
      if (named.stream().map(Camera::component).distinct().count() < named.size()) {
        throw new IllegalArgumentException("name each once, as in 100:no-streams:no-totals");
      }
      return Set.copyOf(named);
    } catch (IllegalArgumentException e) {
      throw new InputException("--camera", 0, String.valueOf(e.getMessage()));
    }
  }

  public boolean hasKey() {
    return keyFile != null;
  }

  public Signing signing(Consumer<String> notes) {
    if (keyFile == null) {
      return Signing.none();
    }
    String digits = TextFile.read(keyFile).strip();
    if (!digits.matches("\\p{XDigit}{64}") || digits.matches("0*")) {
      throw new InputException(keyFile.toString(), 0, "a key is 64 hex digits, not all 0");
    }
    return new Signing(HexFormat.of().parseHex(digits), notes);
  }
}
