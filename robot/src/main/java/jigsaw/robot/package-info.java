/** Feeds an agent from a robot's other programs: JSON lines on a pipe or a socket, and MAVLink. */
package jigsaw.robot;
