/**
 * Where squads and shards run, and the orders that change this: new and drained nodes, restores and
 * take-overs. Start with {@code PlacementPlanner}.
 */
package jigsaw.control.placement;
