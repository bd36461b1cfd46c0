package jigsaw.api.configuration;

import jigsaw.wire.GroupSettings;

/**
 * Timing of the control group.
 *
 * @param replaceAfterMs how long a node stays silent before a spare takes its place
 */
public record ControlSettings(long replaceAfterMs, GroupSettings group) {
  public static final String GROUP_NAME = "control";

  public static final ControlSettings DEFAULT = new ControlSettings(60_000, GroupSettings.DEFAULT);
}
