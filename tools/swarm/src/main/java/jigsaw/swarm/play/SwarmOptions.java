package jigsaw.swarm.play;

import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How to play a trace.
 *
 * @param processes how many processes host the agents, or 0 for one for each 750
 * @param acks the file that gets a line for each acknowledgement
 * @param progress takes lines for a person, from any thread
 */
public record SwarmOptions(int processes, @Nullable Path acks, Consumer<String> progress) {
  public static final int MAX_PROCESSES = 1000;
}
