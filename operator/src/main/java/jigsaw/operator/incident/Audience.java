package jigsaw.operator.incident;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import jigsaw.core.region.Heirs;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.report.HotPlaces;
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

  /** By {@link HotPlaces#key}, the regions that own the place or have inherited it. */
  private final Map<Long, List<String>> ofPlaces = new HashMap<>();

  private @Nullable Mission known;
  private @Nullable Owners owners;
  private @Nullable Heirs heirs;

  /** The place's own. For a Violation also its home, and all that may have had an unnamed part. */
  @SuppressWarnings("ReferenceEquality") // Comparing two missions costs more than it saves.
  List<String> of(Mission mission, Verdict record) {
    if (owners == null || heirs == null || mission != known) {
      known = mission;
      ofPlaces.clear();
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
    long key = HotPlaces.key(record.rule(), record.place());
    List<String> own = ofPlaces.get(key);
    if (own == null) {
      own = ownersAndHeirs(owners.of(record.rule(), record.place()), heirs);
      ofPlaces.put(key, own);
    }
    if (record.answer() != Answer.VIOLATION) {
      return own;
    }
    Set<String> all = new TreeSet<>(own);
    all.addAll(emitters.of(mission, record));
    if (mission.homes().isSlice()) {
      all.add(mission.homeOfPlace(record.rule(), record.place()));
    }
    return List.copyOf(all);
  }

  private static List<String> ownersAndHeirs(Set<RosterRegion> owners, Heirs heirs) {
    Set<String> all = new TreeSet<>();
    for (RosterRegion owner : owners) {
      all.add(owner.name());
      heirs.of(owner).forEach(heir -> all.add(heir.name()));
    }
    return List.copyOf(all);
  }
}
