package jigsaw.gateway;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;
import jigsaw.core.spec.Mission;
import jigsaw.robot.MessageLines;

/** Lets the robots that know the very same mission share a reader, which holds all its places. */
final class LineReaders implements Function<Mission, MessageLines> {
  private static final int KEPT = 64;

  private record Made(Mission mission, MessageLines reader) {}

  private final Deque<Made> recent = new ArrayDeque<>();

  @Override
  @SuppressWarnings("ReferenceEquality") // Comparing two missions costs more than a new reader.
  public MessageLines apply(Mission mission) {
    Made made =
        recent.stream()
            .filter(one -> one.mission == mission)
            .findFirst()
            .orElseGet(() -> new Made(mission, new MessageLines(mission)));
    recent.removeIf(one -> one.mission == mission);
    recent.addFirst(made);
    if (recent.size() > KEPT) {
      recent.removeLast();
    }
    return made.reader;
  }
}
