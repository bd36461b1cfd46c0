package jigsaw.evidence.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.report.Fact;
import jigsaw.core.spec.Mission;
import jigsaw.wire.agent.ToAgent;

/** A squad's latest urgent sightings. Its agents are told of them, and so do not hurry repeats. */
public final class KnownSightings {
  private static final int MOST = 256;

  /** Agents that have yet to be told send repeats for about this long. */
  private static final long TELLING_MS = 30_000;

  /** Oldest first. */
  private final List<ToAgent.Sighted> latest = new ArrayList<>();

  /** The same as frames, since each goes to every agent. */
  private final List<byte[]> frames = new ArrayList<>();

  private long count;

  public void add(Mission mission, Fact sighting) {
    ToAgent.Sighted seen =
        new ToAgent.Sighted(
            mission.changeNumber(),
            sighting.rule(),
            mission.rules().get(sighting.rule()).places().get(sighting.place()).name(),
            sighting.kind(),
            sighting.throughMs());
    for (ToAgent.Sighted told : latest.reversed()) {
      if (told.kind() == seen.kind()
          && told.timeMs() > seen.timeMs() - TELLING_MS
          && told.rule() == seen.rule()
          && told.site().equals(seen.site())) {
        return;
      }
    }
    if (latest.size() == MOST) {
      latest.removeFirst();
      frames.removeFirst();
    }
    latest.add(seen);
    frames.add(seen.encode());
    count++;
  }

  /** Gives at most so many of those from that position on, and returns the position after them. */
  public long tell(long told, int most, Consumer<byte[]> agent) {
    if (told == count) {
      return told;
    }
    long oldest = count - latest.size();
    int from = (int) Math.max(0, told - oldest);
    int to = Math.min(latest.size(), from + most);
    frames.subList(from, to).forEach(agent);
    return oldest + to;
  }
}
