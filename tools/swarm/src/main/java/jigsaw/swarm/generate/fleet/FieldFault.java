package jigsaw.swarm.generate.fleet;

/** What befalls one agent of the field preset over {@code [fromMs, toMs)}, in true time. */
public record FieldFault(Kind kind, long fromMs, long toMs) {
  public enum Kind {
    /** Its events have no position. */
    NO_FIX,
    /** Its feed stalls, and then hands over all that it held. */
    PAUSE,
    /** The agent's computer is down. The robot works on, and its feed keeps the events. */
    REBOOT,
    /** The same, but the feed loses them. */
    CRASH,
    /** It has said that it is off, and has no power. */
    BATTERY_SWAP,
    /** It works, and is never heard. */
    DARK
  }
}
