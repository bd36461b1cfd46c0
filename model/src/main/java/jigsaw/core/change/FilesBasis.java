package jigsaw.core.change;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;

/**
 * What the author of some mission files had seen of the mission. It tells their edits from the
 * differences that others' changes have made since.
 */
public sealed interface FilesBasis {
  /**
   * Sorts the items in which the files differ from the mission.
   *
   * @param held the mission's present items
   * @return those that the author has edited. The others stay as they are
   * @throws IllegalArgumentException if an edit could undo a change that the author has not seen
   */
  List<MissionItem> editsAmong(
      List<MissionItem> differing, MissionItems files, MissionItems held, Mission current);

  /** The items that the author is known to have edited, even if only back to what is in force. */
  default Set<MissionItem> knownEdits() {
    return Set.of();
  }

  /** Whether the author is known to have added the item. */
  default boolean isAdded(MissionItem item, MissionItems files) {
    return false;
  }

  /** The author's word that the files are right, whatever has changed. */
  record Overwrite() implements FilesBasis {
    @Override
    public List<MissionItem> editsAmong(
        List<MissionItem> differing, MissionItems files, MissionItems held, Mission current) {
      return differing;
    }
  }

  /** Only the version is known, so whatever a later change has touched must not differ. */
  record Version(int version) implements FilesBasis {
    @Override
    public List<MissionItem> editsAmong(
        List<MissionItem> differing, MissionItems files, MissionItems held, Mission current) {
      Set<MissionItem> touched = touchedSince(current);
      List<MissionItem> doubtful = differing.stream().filter(touched::contains).toList();
      if (!doubtful.isEmpty()) {
        throw refusal(
            "these files are of version %d, and may undo what has changed up to version %d"
                .formatted(version, current.version()),
            doubtful);
      }
      return differing;
    }

    /** A mission keeps when an item changed, and not by which order, so this may name too many. */
    private Set<MissionItem> touchedSince(Mission current) {
      int known = Math.max(0, version - current.versionOf(0));
      long sinceMs = current.history().agreesWithUntilMs(known);
      Set<MissionItem> touched = new HashSet<>();
      if (sinceMs == Mission.NO_END) {
        return touched;
      }
      touched.add(MissionItem.ENDS);
      for (RuleSpec rule : current.rules()) {
        for (PlaceSpec place : rule.places()) {
          Span span = place.span();
          if (span.changeNumber() > known || (!span.open() && span.toMs() >= sinceMs)) {
            touched.add(MissionItem.ofRule(rule.name()));
            touched.add(MissionItem.ofPlace(rule.name(), place.name()));
          }
        }
      }
      for (int agent = 0; agent < current.agents().size(); agent++) {
        long changedMs =
            Math.max(current.service(agent).joinsMs(), current.rosterHistory(agent).amendedMs());
        if (changedMs >= sinceMs) {
          touched.add(MissionItem.ofAgent(current.agents().get(agent).name()));
        }
      }
      return touched;
    }
  }

  /**
   * The author's edits are known exactly.
   *
   * @param digests for each item that may have been edited, what it was before. There are several
   *     if a restore may have undone earlier edits
   */
  record Seen(Map<MissionItem, List<String>> digests) implements FilesBasis {
    @Override
    public List<MissionItem> editsAmong(
        List<MissionItem> differing, MissionItems files, MissionItems held, Mission current) {
      List<MissionItem> edits = new ArrayList<>();
      List<MissionItem> conflicts = new ArrayList<>();
      Set<MissionItem> others = new HashSet<>();
      for (MissionItem item : differing) {
        List<String> seen = digests.getOrDefault(item, List.of(files.digest(item)));
        if (seen.contains(held.digest(item))) {
          edits.add(item);
        } else if (seen.contains(files.digest(item))) {
          others.add(item);
        } else {
          conflicts.add(item);
        }
      }
      // A rule's terms give its places their meaning, so a change of either touches the other.
      conflicts.addAll(rulesOfPlaces(edits, others));
      conflicts.addAll(rulesOfPlaces(others, Set.copyOf(edits)));
      if (!conflicts.isEmpty()) {
        throw refusal("another order has changed what these files change too", conflicts);
      }
      return edits;
    }

    @Override
    public Set<MissionItem> knownEdits() {
      return digests.keySet();
    }

    @Override
    public boolean isAdded(MissionItem item, MissionItems files) {
      List<String> seen = digests.getOrDefault(item, List.of());
      return seen.contains(MissionItems.ABSENT) && !seen.contains(files.digest(item));
    }

    private static List<MissionItem> rulesOfPlaces(
        Collection<MissionItem> items, Set<MissionItem> among) {
      return items.stream()
          .filter(item -> item.kind() == MissionItem.Kind.PLACE)
          .map(place -> MissionItem.ofRule(place.rule()))
          .filter(among::contains)
          .distinct()
          .toList();
    }
  }

  private static IllegalArgumentException refusal(String cause, List<MissionItem> items) {
    return new IllegalArgumentException(
        "%s: %s. Export the mission and edit that, or give --overwrite"
            .formatted(cause, MissionItem.listed(items)));
  }
}
