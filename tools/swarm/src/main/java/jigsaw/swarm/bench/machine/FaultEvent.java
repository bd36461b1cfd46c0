package jigsaw.swarm.bench.machine;

/** Something that was done to the cluster, at one instant or for a time. */
public record FaultEvent(String what, long atMs, long lastedMs) {
  public FaultEvent(String what, long atMs) {
    this(what, atMs, 0);
  }
}
