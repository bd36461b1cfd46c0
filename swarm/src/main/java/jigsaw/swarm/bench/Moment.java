package jigsaw.swarm.bench;

/** Something that was done to a node. */
public record Moment(String what, long atMs) {}
