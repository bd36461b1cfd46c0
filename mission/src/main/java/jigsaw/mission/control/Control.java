package jigsaw.mission.control;

import java.util.Optional;
import java.util.function.Consumer;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;

import jigsaw.consensus.Group;

/** A node's link to the control group. Every node has one, and any thread may call it. */
public final class Control {
  private final Configuration current;

  /**
   * Reads this node's last known configuration from disk.
   *
   * @param first the configuration that the cluster was created with
   */
  public Control(Host host, Peers peers, Configuration first, ControlSettings settings) {
    current = first;
  }

  /** Starts to follow the control group, and to be a member while the placement says so. */
  public void start() {}

  /** The latest configuration that this node knows; there is one while control is down, too. */
  public Configuration current() {
    return current;
  }

  /** Gives the listener, on its loop, the current configuration and then each later one. */
  public void subscribe(Loop loop, Consumer<Configuration> listener) {
    loop.execute(() -> listener.accept(current));
  }

  /** This node's member of the control group, for its status and the gate's override. */
  public Optional<Group> member() {
    return Optional.empty();
  }
}
