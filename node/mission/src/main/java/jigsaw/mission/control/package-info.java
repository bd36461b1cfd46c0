/**
 * The control group: a Raft group that holds the mission, the keys and the placement. {@code
 * Control} takes operators' orders, and {@code PlacementController} moves work between nodes. It is
 * not on an event's path.
 */
package jigsaw.mission.control;
