package jigsaw.regions.takeover;

import jigsaw.api.configuration.Lineage;
import jigsaw.regions.mirror.TakeOverRoom;

/** A process that can run further nodes beside its own. Calls may block. */
public interface StandInHost {
  /** What it uses, and what is left for further nodes. */
  default TakeOverRoom.Meter meter() {
    return TakeOverRoom.Meter.NONE;
  }

  /** Whether that port and the next two are free. */
  boolean hasFreePorts(int firstPort);

  /**
   * Runs the node until it is removed, starting it again if it fails.
   *
   * @param folder within this host's data. The node's own data is its folder {@code DataImage.DATA}
   */
  void run(String name, String folder, Lineage lineage);

  /** Returns once the node that runs there, if one does, has stopped. */
  void stop(String folder);

  /** The same, and frees the folder's space. */
  void remove(String folder);
}
