/**
 * A node's part of the mission tier, which decides verdicts. {@code MissionTier} assembles its
 * members of shards and its query service.
 */
package jigsaw.mission;
