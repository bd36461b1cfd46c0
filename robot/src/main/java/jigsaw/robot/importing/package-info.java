/** Makes a first mission, roster and trace from recorded tracks, for {@code jigsaw import}. */
package jigsaw.robot.importing;
