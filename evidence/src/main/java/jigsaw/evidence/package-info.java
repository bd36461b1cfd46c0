/**
 * A node's part of the squad tier, which stores evidence and summarises it. {@code SquadTier}
 * splits the node's squads into stripes, and {@code Stripe} assembles the parts of each on one
 * thread.
 *
 * <p>An event passes through {@code intake}, {@code replication} and {@code report}, in that order.
 * The packages form no cycle: {@code query}, {@code context}, {@code peer} and {@code state} lie
 * below those three.
 */
package jigsaw.evidence;
