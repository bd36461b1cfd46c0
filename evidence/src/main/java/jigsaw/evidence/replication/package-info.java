/**
 * Streams what a stripe has stored to the squad's other replicas. Evidence is durable once two have
 * synced it. Start at {@code ReplicationStream}.
 */
package jigsaw.evidence.replication;
