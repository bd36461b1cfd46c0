/** Finds, checks and dates MAVLink's packets, and writes the agent's own. */
package jigsaw.robot.mavlink.packet;
