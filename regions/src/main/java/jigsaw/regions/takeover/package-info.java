/**
 * Taking over a region whose machines are gone. {@code TakeOverPlanner} gives the order, {@code
 * StandInNodes} starts the region's nodes again from their images, and {@code EpochWatch} stops
 * those that turn out to be alive. {@code RegionGuard} puts these together with the mirror.
 */
package jigsaw.regions.takeover;
