package jigsaw.agent;

import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.RangeSet;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.ToAgent;

/**
 * Something that an agent cannot put right by itself.
 *
 * @param message names the agent, the place and the cause
 */
public record Trouble(Kind kind, int agent, String message) {
  /** What went wrong. */
  public enum Kind {
    /** A node would not take the link, for a reason that waiting does not cure. */
    REFUSED,
    /** A node will never acknowledge some events or markers. They stay in the spool. */
    REJECTED,
    /** It cannot read a change of the mission, so some urgent events go with the routine ones. */
    OUTDATED,
    /** The cluster lacks events that the agent no longer has. Its log cannot seal again. */
    GONE,
    /** It has begun to drop acknowledged events that only their own region is known to have. */
    UNMIRRORED,
    /** The spool has begun to refuse events. */
    SPOOL_FULL,
    /**
     * The spool's disk, or the library, failed. Nothing more is recorded or marked until a restart.
     */
    FAILED,
    /** Lines that waited on disk cannot be read. Doubt stands for them. */
    DAMAGED,
    /** It records doubt until the robot or the mission is changed, as the message says. */
    LASTING_DOUBT
  }

  static final String OF_DAMAGE =
      "some lines that waited in the spool cannot be read, so all until now is blind";

  static String ofLoss(RangeSet events) {
    return "the cluster lacks events %s, which the spool no longer has; stop the agent, and enrol it again"
        .formatted(events);
  }

  static String ofRefusal(Placement placement, int node, ToAgent.Refused refusal) {
    String name =
        node < placement.nodes().size() ? placement.nodes().get(node).name() : "a new node";
    return "%s refused the link (%s): %s".formatted(name, refusal.cause(), refusal.detail());
  }

  static String ofRejection(ToAgent.Reject.Cause cause, EntryRanges items) {
    String reason =
        switch (cause) {
          case CONFLICT -> "the cluster holds another account of them";
          case BAD_SIGNATURE -> "the roster has another key for this agent";
          case OUTSIDE_MISSION -> "they are outside the cluster's mission";
          case FUTURE_DATED -> "they are dated in the future";
        };
    return "events %s and markers %s were rejected: %s"
        .formatted(items.events(), items.windows(), reason);
  }

  static String ofDropping(long firstSeq) {
    return ("it has no room to keep events until they are mirrored, and drops the oldest, from number %d on."
            + " They would be lost with the region's machines")
        .formatted(firstSeq);
  }
}
