package jigsaw.regions.mirror;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import jigsaw.schema.image.MachineRoom;

/**
 * Whether the machine that keeps a node's image could also run that node, as it must after a
 * take-over. {@code journal/scale.md} has the runs that the margins come from.
 */
public final class TakeOverRoom {
  /** A stand-in starts with a backlog, and all its agents connect at once. */
  private static final double CORES_MARGIN = 1.5;

  /** With one of three nodes down, the others hold every agent's link and its standby. */
  private static final double FILES_MARGIN = 1.5;

  /** What a process has used lately, and what its machine has beside that. */
  public record Reading(MachineRoom used, MachineRoom spare) {}

  /** Measures this process. Any thread may call it. */
  public interface Meter {
    Meter NONE = Optional::empty;

    /** It is absent until the process has run for long enough. */
    Optional<Reading> latest();
  }

  private TakeOverRoom() {}

  /** A sentence for the operator, or empty if the keeper has room. */
  static String shortage(String keeper, MachineRoom spare, String node, MachineRoom used) {
    List<String> lacks = new ArrayList<>();
    double millicores = CORES_MARGIN * used.getMillicores();
    if (spare.getMillicores() < millicores) {
      lacks.add(
          String.format(
              Locale.ROOT,
              "%.1f idle cores and has %.1f",
              millicores / 1000,
              spare.getMillicores() / 1000.0));
    }
    if (spare.getMemoryMib() < used.getMemoryMib()) {
      lacks.add("%d MiB of memory and has %d".formatted(used.getMemoryMib(), spare.getMemoryMib()));
    }
    long files = Math.round(FILES_MARGIN * used.getFiles());
    if (spare.getFiles() < files) {
      lacks.add("%d more open files and may open %d".formatted(files, spare.getFiles()));
    }
    return lacks.isEmpty()
        ? ""
        : "to stand in for %s, %s needs %s".formatted(node, keeper, String.join("; ", lacks));
  }
}
