package jigsaw.decide.coverage;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import jigsaw.core.geo.Box;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.scope.PlacesInBounds;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;

/** Finds the squads whose evidence a place's open windows could need. */
public final class SquadBounds {
  private final Roster roster;

  /** By squad, all that any row of its agents has ever let them reach. */
  private final Box[] boxes;

  public SquadBounds(Mission mission, Roster roster) {
    this.roster = roster;
    List<Box> ofAgent = PlacesInBounds.boxesOfAllRows(mission);
    boxes = new Box[roster.squadCount()];
    Arrays.setAll(
        boxes,
        squad -> roster.members(squad).stream().map(ofAgent::get).reduce(Box::union).orElseThrow());
  }

  /** What the places of one round hold back. */
  public final class Holds {
    private final long[] fromMs =
        LongStream.generate(() -> Mission.NO_END).limit(boxes.length).toArray();

    public void add(RuleSpec rule, Box place, long timeMs) {
      for (int squad = 0; squad < boxes.length; squad++) {
        if (timeMs < fromMs[squad]
            && (rule.scope() == RuleSpec.Scope.FLEET || boxes[squad].intersects(place))) {
          fromMs[squad] = timeMs;
        }
      }
    }

    public void addTo(NeededEvidence needs) {
      for (int squad = 0; squad < boxes.length; squad++) {
        needs.holdSquadFrom(roster.members(squad), fromMs[squad]);
      }
    }
  }
}
