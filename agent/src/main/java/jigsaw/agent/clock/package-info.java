/** The cluster's time on a robot, which {@code RobotClock} keeps across restarts. */
package jigsaw.agent.clock;
