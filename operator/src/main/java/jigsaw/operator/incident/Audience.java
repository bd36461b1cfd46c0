package jigsaw.operator.incident;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import jigsaw.core.region.Heirs;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.operator.region.Owners;
import org.jspecify.annotations.Nullable;

/**
 * Says which regions hear of a record's incident, beside those whose agents it names, awaits or
 * doubts. It errs wide, and so gives no rights.
 */
final class Audience {
  private final EmitterRegions emitters = new EmitterRegions();
  private @Nullable Mission known;
  private @Nullable Owners owners;
  private @Nullable Heirs heirs;

  /** The place's own. For a Violation also its home, and all that may have had an unnamed part. */
  @SuppressWarnings("ReferenceEquality") // Comparing two missions costs more than it saves.
  List<String> of(Mission mission, Verdict record) {
    if (owners == null || heirs == null || mission != known) {
      known = mission;
      heirs = new Heirs(mission);
      // By the first rows, so that it makes no difference when a node reads the record.
      List<AgentSpec> first =
          IntStream.range(0, mission.agents().size())
              .mapToObj(agent -> mission.rosterHistory(agent).at(mission.joinsMs(agent)))
              .toList();
      owners =
          new Owners(
              mission.withContent(first, mission.areas(), mission.rules(), mission.history()));
    }
    Set<String> all = new TreeSet<>();
    for (RosterRegion owner : owners.of(record.rule(), record.place())) {
      all.add(owner.name());
      heirs.of(owner).forEach(heir -> all.add(heir.name()));
    }
    if (record.answer() == Answer.VIOLATION) {
      all.addAll(emitters.of(mission, record));
      if (mission.homes().isSlice()) {
        all.add(mission.homeOfPlace(record.rule(), record.place()));
      }
    }
    return List.copyOf(all);
  }
}
