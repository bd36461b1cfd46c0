/**
 * Turns MAVLink packets, live or from a log, into positions and collections. Start at {@code
 * Vehicle}.
 */
package jigsaw.robot.mavlink;
