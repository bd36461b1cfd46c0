/**
 * An agent's connections to its squad's replicas. {@code Uplink} sends what the spool has synced,
 * live events ahead of any backlog. {@code ReplicaLinks} keeps an active link and a standby, and
 * changes over when one fails.
 */
package jigsaw.agent.link;
