package jigsaw.node.roles;

import java.util.function.LongConsumer;
import jigsaw.control.Control;
import jigsaw.control.placement.Restores;
import jigsaw.evidence.context.PlacementAuthority;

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
