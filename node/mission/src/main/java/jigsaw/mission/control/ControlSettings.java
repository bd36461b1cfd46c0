package jigsaw.mission.control;

import jigsaw.consensus.GroupSettings;

/**
 * Timing of the control group.
 *
 * @param replaceAfterMs how long a node stays silent before a spare takes its place
 */
public record ControlSettings(long replaceAfterMs, GroupSettings group) {
  public static final ControlSettings DEFAULT = new ControlSettings(60_000, GroupSettings.DEFAULT);
}
