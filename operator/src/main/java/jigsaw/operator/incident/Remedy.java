package jigsaw.operator.incident;

import java.util.Optional;
import jigsaw.core.verdict.Missing;

/** What an operator can do about an agent's missing evidence. */
public enum Remedy {
  CHASE("Restore the link of %s", "agent show %s"),
  DECLARE_LOST("Find %s, or declare lost what will not come back", "agent lose --from now %s"),
  SWITCH_ON("Switch on %s, stood down with evidence still aboard", "agent show %s"),
  LOOK_AT_PARKED(
      "See whether %s is still parked there, since only its return will tell", "agent show %s"),
  ENROL_AGAIN("Enrol %s again", "agent reenrol %s"),
  NEW_KEY("Start %s with a new key", "agent show %s"),
  FETCH_RECORD("Fetch the sensors' own record from %s", "agent import %s FILE"),
  FETCH_SPOOL("Fetch the spool of %s", "agent import %s FOLDER");

  /** Jams seldom last as long. */
  private static final long LONG_SILENCE_MS = 10 * 60_000;

  private final String words;
  private final String command;

  Remedy(String words, String command) {
    this.words = words;
    this.command = command;
  }

  /** Empty if it mends by itself, or nothing can mend it. */
  static Optional<Remedy> of(Missing.Cause cause, long lastedMs) {
    return Optional.ofNullable(
        switch (cause) {
          case SILENT, STRAYED -> lastedMs < LONG_SILENCE_MS ? CHASE : DECLARE_LOST;
          case WRONG_DIGEST, TWO_ACCOUNTS -> ENROL_AGAIN;
          case REVOKED_KEY -> NEW_KEY;
          case BLIND -> FETCH_RECORD;
          case STOOD_DOWN, HISTORY_LOST -> SWITCH_ON;
          case DECLARED_LOST -> FETCH_SPOOL;
          case PARKED -> LOOK_AT_PARKED;
          case REPLAYING, FOLDING, NO_FIX, UNKNOWN_ACTION, REGION_CLOCK, EXPIRED, TOO_CLOSE -> null;
        });
  }

  /** A robot behind a gateway has no agent of its own, and so nothing to hand in. */
  boolean needsAgentAboard() {
    return this == FETCH_RECORD || this == FETCH_SPOOL;
  }

  String words(String agents) {
    return words.formatted(agents);
  }

  /** A line for a shell, in which any name stays one word and is no option. */
  String command(String agent) {
    String word = agent.matches("[\\w.-]+") ? agent : "'" + agent.replace("'", "'\\''") + "'";
    return "jigsaw " + command.formatted(agent.startsWith("-") ? "-- " + word : word);
  }
}
