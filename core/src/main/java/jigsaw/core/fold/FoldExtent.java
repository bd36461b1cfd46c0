package jigsaw.core.fold;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;

/**
 * How much of a squad's evidence a fold has turned into facts.
 *
 * @param whole whether it has also folded the past for every place of that edition
 * @param agents in the order of the squad's members
 */
public record FoldExtent(int edition, boolean whole, List<FoldExtent.Agent> agents) {
  /** One agent's folded events and markers, and the end of its last sealed window. */
  public record Agent(RangeSet events, RangeSet windows, long markedEndMs) {
    private boolean covers(Agent other) {
      return other.markedEndMs <= markedEndMs
          && other.events.minus(events).isEmpty()
          && other.windows.minus(windows).isEmpty();
    }

    private void write(ByteWriter out) {
      events.write(out);
      windows.write(out);
      out.varint(markedEndMs);
    }

    private static Agent read(ByteReader in) {
      return new Agent(RangeSet.read(in), RangeSet.read(in), in.varint());
    }
  }

  /** Whether this fold's facts prove all that the other's do, and it has sealed as much. */
  public boolean covers(FoldExtent other) {
    return whole
        && edition == other.edition
        && agents.size() == other.agents.size()
        && IntStream.range(0, agents.size())
            .allMatch(slot -> agents.get(slot).covers(other.agents.get(slot)));
  }

  public void write(ByteWriter out) {
    out.varint(edition).bool(whole).list(agents, Agent::write);
  }

  public static FoldExtent read(ByteReader in) {
    return new FoldExtent(in.index(), in.bool(), in.list(Agent::read));
  }
}
