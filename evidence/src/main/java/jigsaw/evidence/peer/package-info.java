/** The messages between a squad's replicas, their channels, and whether each peer is healthy. */
package jigsaw.evidence.peer;
