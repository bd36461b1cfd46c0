package jigsaw.control;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ConfigurationDelta;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.consensus.Group;
import jigsaw.control.placement.Growth;
import jigsaw.control.placement.NodeChanges;
import jigsaw.host.Host;
import jigsaw.host.Peers;
import jigsaw.wire.GroupSettings;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/** A node's member of the control group, which it opens and closes as the placement says. */
final class ControlSeat {
  private final Host host;
  private final Peers peers;
  private final List<Integer> founders;
  private final GroupSettings settings;
  private final Supplier<Configuration> current;
  private final Supplier<ControlMachine> newMachine;
  private volatile @Nullable Group member;

  /** The latest member. One that has left still answers other members' gates. */
  private volatile @Nullable Group answering;

  private volatile @Nullable ControlMachine machine;

  ControlSeat(
      Host host,
      Peers peers,
      List<Integer> founders,
      GroupSettings settings,
      Supplier<Configuration> current,
      Supplier<ControlMachine> newMachine) {
    this.host = host;
    this.peers = peers;
    this.founders = founders;
    this.settings = settings;
    this.current = current;
    this.newMachine = newMachine;
  }

  Optional<Group> member() {
    return Optional.ofNullable(member);
  }

  /** The latest configuration in the log. The member must have been opened. */
  Configuration committed() {
    return Objects.requireNonNull(machine).committed();
  }

  /** Runs the task on the member's loop after a linearizable read, or never if that fails. */
  void read(Runnable fresh) {
    Consumer<Boolean> onRead =
        succeeded -> {
          if (succeeded) {
            fresh.run();
          }
        };
    member().ifPresent(group -> group.loop().execute(() -> group.read(onRead)));
  }

  boolean leads() {
    Group group = member;
    return group != null && group.leading();
  }

  /**
   * After the loss of disks, nodes may follow a later revision than the group's log has. No order
   * that they work out from it could count.
   */
  void commitAfterTheLog(Configuration next) {
    Configuration committed = Objects.requireNonNull(machine).committed();
    if (committed.revision() < next.revision()) {
      propose(ConfigurationDelta.between(committed, next));
    }
  }

  void propose(byte[] entry) {
    Group group = member;
    if (group != null && group.leading()) {
      group.loop().execute(() -> group.propose(entry, _ -> {}));
    }
  }

  synchronized void open() {
    if (member == null && !Growth.newNodes(current.get()).contains(peers.self())) {
      Group group =
          Group.openWitnessed(
              host,
              peers,
              ControlSettings.GROUP_NAME,
              founders,
              settings,
              host.disk(Control.WITNESS_FOLDER));
      Placement placement = current.get().placement();
      NodeChanges.place(
          group, placement, placement.controlMembers(), Growth.newNodes(current.get()));
      ControlMachine started = newMachine.get();
      machine = started;
      group.start(started);
      member = group;
      answering = group;
    }
  }

  /** A dropped member stays for as long as it is a voter: the change may need its vote. */
  void update() {
    Placement placement = current.get().placement();
    boolean placed = placement.controlMembers().contains(peers.self());
    if (placed) {
      open();
    }
    Group group = answering;
    if (group == null) {
      return;
    }
    NodeChanges.place(group, placement, placement.controlMembers(), Growth.newNodes(current.get()));
    if (member != null && !placed && !group.status().voters().contains(peers.self())) {
      group.close();
      member = null;
    }
  }
}
