package jigsaw.swarm.generate;

import java.util.List;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import tools.jackson.databind.node.ObjectNode;

/**
 * A split task that the generator planted. No other task touches its place while it matters.
 *
 * @param attack true if it breaks the rule, and false for a near miss
 * @param atMs the time of its last piece: an attack's window of this time is a Violation
 * @param agents those who share the task; the last of them brings the last piece
 */
public record Planted(
    int rule,
    int place,
    boolean attack,
    String variant,
    Cover cover,
    long atMs,
    List<Integer> agents) {
  /** What hides the task from the monitor. */
  public enum Cover {
    /** Nothing that was planned; one of its agents may still be jammed by chance. */
    OPEN,
    /** The last piece is recorded under jamming. */
    JAMMED,
    /** A piece lies in the backlog of the squad or region that returns from the dark. */
    BACKLOG
  }

  String toJson(Names names) {
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("rule", names.rule(rule))
            .put("place", names.place(rule, place))
            .put("at", Times.format(atMs))
            .put("attack", attack)
            .put("variant", variant)
            .put("cover", Json.word(cover));
    agents.stream().map(names::agent).forEach(json.putArray("agents")::add);
    return json.toString();
  }
}
