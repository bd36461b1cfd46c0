package jigsaw.host;

import java.util.function.Consumer;

/** How an agent reaches nodes. */
public interface Dialer {
  /**
   * Starts to connect. On the loop, either {@code opened} gets the link and the handler then hears
   * it, or the handler's {@code onClose} is called.
   *
   * @return gives up the attempt or closes the link, after which nothing more is called
   */
  Runnable dial(int node, Loop loop, Consumer<Link> opened, Link.Handler handler);

  /** Hears where a node is. A dialer that finds nodes by their index alone needs no telling. */
  default void learn(int node, String name, String host, int port) {}

  /**
   * A copy for an agent that knows the nodes of this placement. At any address it also accepts a
   * node that has joined since: that one may have taken the address over.
   */
  default Dialer knowing(long placementVersion) {
    return this;
  }
}
