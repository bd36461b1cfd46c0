package jigsaw.swarm.bench.machine;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.files.text.Durations;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import jigsaw.judge.Run;

/**
 * A fault that befalls some nodes and is undone later. {@code jigsaw help bench} describes each
 * kind.
 *
 * @param nodes their indexes
 * @param afterMs from the start of the live part
 */
public record NodeFault(Kind kind, List<Integer> nodes, long afterMs, long lastsMs) {
  private static final Pattern FORM =
      Pattern.compile(
          "([a-z-]+):(all|region-[1-9]\\d?|n[1-9]\\d{0,3}(?:,n[1-9]\\d{0,3}){0,99})@([\\w.]+)(?:\\+([\\w.]+))?");
  private static final String A_REGION = "region-";
  private static final long USUAL_LENGTH_MS = 10_000;

  /** A restarted node has this long to serve again, and as long as it was out to catch up. */
  private static final long RECOVERY_MS = 10_000;

  /** What happens to the nodes. */
  public enum Kind {
    KILL,
    PAUSE,
    EMPTY,
    OLD,
    DEAD,
    CUT,
    MUTE,
    DEAF,
    REGION,
    CUT_OFF,
    LOSE,
    SLOW_DISK,
    LOW_DISK,
    FULL_DISK,
    FAST_CLOCK,
    SLOW_CLOCK,
    CORRUPT_EVIDENCE,
    CORRUPT_CHECKPOINT,
    CORRUPT_LEDGER,
    CORRUPT_RAFT,
    STALLED_READER;

    public String label() {
      return Json.word(this).replace('_', '-');
    }

    public boolean needsPeerLinks() {
      return this == CUT || this == MUTE || this == DEAF || this == REGION;
    }

    public boolean takesARegion() {
      return this == CUT_OFF || this == LOSE;
    }

    public boolean needsFaultyClock() {
      return this == FAST_CLOCK || this == SLOW_CLOCK;
    }

    /** Whether the nodes die when it begins, and their counters with them. */
    public boolean kills() {
      return switch (this) {
        case KILL, EMPTY, OLD, DEAD, LOSE, FULL_DISK -> true;
        case CORRUPT_EVIDENCE, CORRUPT_CHECKPOINT, CORRUPT_LEDGER, CORRUPT_RAFT -> true;
        default -> false;
      };
    }

    public boolean needsFaultyDisk() {
      return this == SLOW_DISK || this == LOW_DISK || this == FULL_DISK;
    }
  }

  /**
   * Reads a fault such as {@code kill:n1@60s+10s}.
   *
   * @throws IllegalArgumentException with the cause
   */
  public static NodeFault parse(String text, int nodeCount) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not like kill:n1@60s+10s");
    }
    List<String> kinds = Stream.of(Kind.values()).map(Kind::label).toList();
    if (!kinds.contains(parts.group(1))) {
      throw new IllegalArgumentException(Spelling.unknown("fault", parts.group(1), kinds));
    }
    Kind kind = Kind.values()[kinds.indexOf(parts.group(1))];
    if (kind.takesARegion() && !parts.group(2).startsWith(A_REGION)) {
      throw new IllegalArgumentException(kind.label() + " takes a region, such as region-2");
    }
    return new NodeFault(
        kind,
        nodesOf(parts.group(2), nodeCount),
        Durations.parse(parts.group(3)),
        parts.group(4) == null ? USUAL_LENGTH_MS : Durations.parse(parts.group(4)));
  }

  private static List<Integer> nodesOf(String text, int nodeCount) {
    if (text.equals("all")) {
      return IntStream.range(0, nodeCount).boxed().toList();
    }
    if (text.startsWith(A_REGION)) {
      int end = PlacementPlanner.MIN_NODES * Integer.parseInt(text.substring(A_REGION.length()));
      return IntStream.range(end - PlacementPlanner.MIN_NODES, end).boxed().toList();
    }
    return Stream.of(text.split(",", -1))
        .map(name -> Integer.parseInt(name.substring(1)) - 1)
        .distinct()
        .toList();
  }

  /** The span that promise 4 does not cover, if it was inflicted and undone at these times. */
  public Run.Lapse lapse(long fromMs, long toMs) {
    return new Run.Lapse(fromMs, toMs + RECOVERY_MS + lastsMs);
  }

  /** Whether it is more than the one machine that promise 4 covers. */
  public boolean suspendsPromptness() {
    return nodes.size() > 1 && kind != Kind.REGION && kind != Kind.STALLED_READER;
  }

  public String label() {
    return kind.label()
        + nodes.stream().map(node -> "n" + (node + 1)).collect(Collectors.joining(",", " ", ""));
  }
}
