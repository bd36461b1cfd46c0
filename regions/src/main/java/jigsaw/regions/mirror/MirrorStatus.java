package jigsaw.regions.mirror;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import jigsaw.api.region.RegionMap;
import jigsaw.schema.mirror.MirrorWord;
import jigsaw.wire.Placement;

/**
 * How a region's mirror stands.
 *
 * @param partner empty if no region can mirror it
 * @param throughMs all that was acknowledged or committed before this time is synced on two of the
 *     partner's machines; 0 until that first holds
 * @param refusal why the partner takes nothing, for a person; or empty
 * @param shortage what the partner lacks for a take-over, for a person; or empty
 */
public record MirrorStatus(String partner, long throughMs, String refusal, String shortage) {
  public static final MirrorStatus NONE = new MirrorStatus("", 0, "", "");

  /**
   * Each squad and Raft group is as far as the second of the machines that have its members'
   * images.
   */
  static MirrorStatus of(
      Placement placement, RegionMap.Region partner, Map<Integer, MirrorWord> words) {
    Set<String> keepers =
        Partners.inService(partner).map(Placement.Node::name).collect(Collectors.toSet());
    Map<Integer, MirrorWord> kept = new TreeMap<>(words);
    kept.values().removeIf(word -> !keepers.contains(word.getKeeper()));
    return new MirrorStatus(
        partner.name(),
        placement
            .sets()
            .filter(set -> !set.isEmpty())
            .distinct()
            .mapToLong(set -> throughMs(set, kept))
            .min()
            .orElse(0),
        firstSaid(kept, MirrorWord::getRefusal),
        firstSaid(kept, MirrorWord::getShortage));
  }

  private static String firstSaid(
      Map<Integer, MirrorWord> words, Function<MirrorWord, String> field) {
    return words.values().stream()
        .map(field)
        .filter(text -> !text.isEmpty())
        .findFirst()
        .orElse("");
  }

  private static long throughMs(List<Integer> members, Map<Integer, MirrorWord> words) {
    Map<String, Long> byKeeper =
        members.stream()
            .map(words::get)
            .filter(Objects::nonNull)
            .collect(Collectors.toMap(MirrorWord::getKeeper, MirrorWord::getThroughMs, Math::max));
    return byKeeper.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(1)
        .findFirst()
        .orElse(0L);
  }
}
