package jigsaw.swarm.play;

import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How to play a trace.
 *
 * @param processes how many processes host the agents, or 0 for one for each 7,500
 * @param acks the file that gets a line for each acknowledgement
 * @param progress takes lines for a person, from any thread
 * @param light whether the processes are to be small, however many agents they host
 * @param unlessBreach whether agents leave out each action that they know would break a rule
 */
public record SwarmOptions(
    int processes,
    @Nullable Path acks,
    Consumer<String> progress,
    boolean light,
    boolean unlessBreach) {
  /** Begins each line of progress that tells of an action which was left out. */
  public static final String STOPPED = "STOPPED    ";

  /** For a play that nobody times or hears. */
  public static final SwarmOptions LIGHT = new SwarmOptions(1, null, _ -> {}, true);

  public static final int MAX_PROCESSES = 1000;

  public SwarmOptions(
      int processes, @Nullable Path acks, Consumer<String> progress, boolean light) {
    this(processes, acks, progress, light, false);
  }

  public SwarmOptions(int processes, @Nullable Path acks, Consumer<String> progress) {
    this(processes, acks, progress, false);
  }
}
