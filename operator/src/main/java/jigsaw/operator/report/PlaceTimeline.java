package jigsaw.operator.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import jigsaw.core.filter.Narrowing;
import jigsaw.core.rule.RuleTypes;
import jigsaw.core.scope.WithheldMission;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import org.jspecify.annotations.Nullable;

/** The terms and permits that a rule has had at one place, across all changes of the mission. */
final class PlaceTimeline {
  /** A rule and a place by name, which is all that lasts across changes and regions. */
  record RuleAndPlace(String rule, String place) {}

  /** The place with one set of terms, by its indexes in that mission. */
  record Version(Mission mission, int ruleIndex, int placeIndex) {
    RuleSpec rule() {
      return mission.rules().get(ruleIndex);
    }

    PlaceSpec place() {
      return rule().places().get(placeIndex);
    }

    String terms() {
      String narrowing = Narrowing.inWords(rule(), place());
      return "Broken if "
          + RuleTypes.of(rule()).describeViolation(rule().asAt(place()), place().limit())
          + (narrowing.isEmpty() ? "" : " (" + narrowing + ")");
    }

    /** Words may abridge, so they cannot tell this. */
    boolean hasTermsOf(Version other) {
      return rule().asAt(place()).bare().equals(other.rule().asAt(other.place()).bare())
          && place().limit() == other.place().limit()
          && rule().layersOf(place()).equals(other.rule().layersOf(other.place()))
          && rule().hoursOf(place()).equals(other.rule().hoursOf(other.place()));
    }

    boolean hasOutlineOf(Version other) {
      return place().shape().equalsExact(other.place().shape());
    }

    List<Permit> permitsDuring(long fromMs, long toMs) {
      return place().terms().permits().stream()
          .flatMap(permit -> permit.cutTo(fromMs, toMs).stream())
          .toList();
    }
  }

  /** Why a time may have no verdict. */
  enum Absence {
    OUTSIDE_MISSION,
    NOT_IN_FORCE,
    /** The rule was in force, or may have been, but the reader is given no verdict. */
    NOT_SHOWN
  }

  /**
   * A time in which nothing changed.
   *
   * @param version null if the rule was not in force, or if the reader may not see its terms
   * @param absence what it means if the time has no verdict
   * @param permits the names of those that cover all of it
   */
  record Stretch(
      long fromMs, long toMs, @Nullable Version version, Absence absence, List<String> permits) {
    String terms() {
      return version == null ? "" : version.terms();
    }

    boolean isContinuedBy(Stretch next) {
      if (toMs != next.fromMs || absence != next.absence || !permits.equals(next.permits)) {
        return false;
      } else if (version == null) {
        return next.version == null;
      }
      return next.version != null
          && version.hasTermsOf(next.version)
          && version.hasOutlineOf(next.version);
    }

    Stretch until(long endMs) {
      return new Stretch(fromMs, endMs, version, absence, permits);
    }
  }

  private final long missionFromMs;
  private final long missionToMs;
  private final List<Version> versions = new ArrayList<>();
  private final NavigableSet<Long> edgesMs = new TreeSet<>();

  /** One with no versions, for a place of which the reader knows only the name. */
  PlaceTimeline(Mission mission) {
    missionFromMs = mission.startOf(mission.firstWindow());
    missionToMs = mission.endOf(mission.lastWindow());
    edgesMs.addAll(List.of(missionFromMs, missionToMs));
  }

  /** Takes the whole mission, or some regions' slices of it. */
  static Map<RuleAndPlace, PlaceTimeline> allOf(List<Mission> missions) {
    Map<RuleAndPlace, PlaceTimeline> all = new HashMap<>();
    for (Mission mission : missions) {
      for (int rule = 0; rule < mission.rules().size(); rule++) {
        for (int place = 0; place < mission.rules().get(rule).places().size(); place++) {
          Version version = new Version(mission, rule, place);
          if (!WithheldMission.isBare(version.place())) {
            all.computeIfAbsent(
                    new RuleAndPlace(version.rule().name(), version.place().name()),
                    _ -> new PlaceTimeline(mission))
                .add(version);
          }
        }
      }
    }
    return all;
  }

  private void add(Version version) {
    versions.add(version);
    PlaceSpec place = version.place();
    edgesMs.addAll(List.of(place.span().fromMs(), place.span().toMs()));
    place.terms().permits().forEach(one -> edgesMs.addAll(List.of(one.fromMs(), one.toMs())));
  }

  /** The owner's version, or else another region's copy of it. */
  Optional<Version> versionAt(long timeMs) {
    return versions.stream()
        .filter(version -> version.place().span().holds(timeMs))
        .min(Comparator.comparing(one -> one.mission.isForeign(one.ruleIndex, one.placeIndex)));
  }

  List<Version> versions() {
    return versions;
  }

  /** Cuts all of that time where the terms, the outline or the permits change. */
  List<Stretch> stretches(long fromMs, long toMs) {
    List<Stretch> stretches = new ArrayList<>();
    for (long atMs = fromMs; atMs < toMs; atMs = stretches.getLast().toMs) {
      Long edgeMs = edgesMs.higher(atMs);
      Stretch next = stretch(atMs, edgeMs == null ? toMs : Math.min(edgeMs, toMs));
      boolean continues = !stretches.isEmpty() && stretches.getLast().isContinuedBy(next);
      stretches.add(continues ? stretches.removeLast().until(next.toMs) : next);
    }
    return stretches;
  }

  private Stretch stretch(long fromMs, long toMs) {
    if (fromMs < missionFromMs || fromMs >= missionToMs) {
      return new Stretch(fromMs, toMs, null, Absence.OUTSIDE_MISSION, List.of());
    }
    Version version = versionAt(fromMs).orElse(null);
    if (version == null) {
      Absence absence = versions.isEmpty() ? Absence.NOT_SHOWN : Absence.NOT_IN_FORCE;
      return new Stretch(fromMs, toMs, null, absence, List.of());
    }
    List<String> permits =
        version.permitsDuring(fromMs, toMs).stream().map(Permit::name).distinct().toList();
    return new Stretch(fromMs, toMs, version, Absence.NOT_SHOWN, permits);
  }
}
