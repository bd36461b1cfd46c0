package jigsaw.swarm.bench.machine;

/** Something that was done to a node. */
public record FaultEvent(String what, long atMs) {}
