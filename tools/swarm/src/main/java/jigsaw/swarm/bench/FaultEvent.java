package jigsaw.swarm.bench;

/** Something that was done to a node. */
public record FaultEvent(String what, long atMs) {}
