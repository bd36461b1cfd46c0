package jigsaw.server;

import java.util.function.LongConsumer;
import jigsaw.mission.control.Control;
import jigsaw.mission.control.Restores;
import jigsaw.squad.context.PlacementAuthority;

/** The control group, as the squad tier sees it. */
record ControlAuthority(Control control) implements PlacementAuthority {
  @Override
  public void askVersion(LongConsumer answer) {
    control.askPlacementVersion(answer);
  }

  @Override
  public boolean hasBeenRestored() {
    return Restores.history(control.current()) > 0;
  }
}
