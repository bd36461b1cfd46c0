package jigsaw.wire.agent;

import java.util.Optional;

/** What a node tells agents of its region's mirror. Any thread may call it. */
public interface Mirroring {
  /** For a cluster with no regions. */
  Mirroring NONE = new Mirroring() {};

  /** All that was durable before this time is in the mirror. */
  default long throughMs() {
    return 0;
  }

  /** Whom to ask if the region's nodes are gone. */
  default Optional<ToAgent.Partner> partner() {
    return Optional.empty();
  }

  /** The nodes of any region, as far as this one knows them. */
  default Optional<ToAgent.Nodes> nodesOf(String region) {
    return Optional.empty();
  }

  /** If this node's region has been taken over without it, the nodes that serve it now. */
  default Optional<ToAgent.Nodes> successors() {
    return Optional.empty();
  }

  /** For an agent that has not heard that its squad went with that region when it was split off. */
  default Optional<ToAgent.Moved> wayTo(String region) {
    return Optional.empty();
  }
}
