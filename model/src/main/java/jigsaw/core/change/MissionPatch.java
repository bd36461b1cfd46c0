package jigsaw.core.change;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;

/**
 * Mission files as their difference from a mission, so that an order's size is that of what it
 * changes.
 *
 * @param values states each of the items, or lacks it if it is to go. Whatever else it holds is
 *     ignored
 */
public record MissionPatch(List<MissionItem> items, Mission values) {
  /**
   * What makes {@code files} of {@code held}. Both are as files would state them.
   *
   * @param edited items to name even if they are as {@code held} has them, which may be out of date
   * @return at least one patch, each of about {@code mostItems} at most, to be applied in turn
   */
  public static List<MissionPatch> between(
      Mission held, Mission files, Set<MissionItem> edited, int mostItems) {
    MissionItems wanted = MissionItems.of(files);
    Set<MissionItem> items =
        new LinkedHashSet<>(
            wanted.differingFrom(MissionItems.of(withDefaultsOf(files.rules(), held))));
    // A page of only these would be refused for changing nothing.
    if (items.size() + edited.size() <= mostItems) {
      items.addAll(edited);
    }
    // An order refuses these edits, so it must see them.
    Roster roster = new Roster(held);
    for (int index = 0; index < files.agents().size(); index++) {
      AgentSpec row = files.agents().get(index);
      int agent = roster.agentNamed(row.name());
      if (agent >= 0
          && (files.isStored(index) != held.isStored(agent)
              || (!row.key().isEmpty() && !row.key().equals(held.agents().get(agent).key())))) {
        items.add(MissionItem.ofAgent(row.name()));
      }
    }
    items.addAll(wanted.placesMovedFrom(MissionItems.of(held)));
    List<MissionItem> padding = enoughForSoundFiles(files).toList();
    return pagesOf(items, mostItems).stream()
        .map(
            page ->
                new MissionPatch(
                    page,
                    wanted
                        .only(Stream.concat(page.stream(), padding.stream()).toList())
                        .toMission(files)))
        .toList();
  }

  /** A rule's terms give its places their meaning, so those go together, and first. */
  private static List<List<MissionItem>> pagesOf(Set<MissionItem> items, int mostItems) {
    Predicate<MissionItem> isFirst =
        item -> item.equals(MissionItem.ENDS) || items.contains(MissionItem.ofRule(item.rule()));
    List<List<MissionItem>> pages = new ArrayList<>();
    pages.add(new ArrayList<>(items.stream().filter(isFirst).toList()));
    for (MissionItem item : items.stream().filter(isFirst.negate()).toList()) {
      if (pages.getLast().size() >= mostItems) {
        pages.add(new ArrayList<>());
      }
      pages.getLast().add(item);
    }
    return pages;
  }

  /** The whole mission as the files state it. */
  public Mission applyTo(Mission held) {
    Set<MissionItem> own = Set.copyOf(items);
    List<RuleSpec> changed =
        values.rules().stream()
            .filter(rule -> own.contains(MissionItem.ofRule(rule.name())))
            .toList();
    return MissionItems.of(withDefaultsOf(changed, held))
        .with(items, MissionItems.of(values))
        .toMission(values);
  }

  /** A place that had its rule's default limit gets the new one, and so need not be sent. */
  private static Mission withDefaultsOf(List<RuleSpec> stated, Mission held) {
    Map<String, Long> limits = new HashMap<>();
    stated.stream()
        .filter(rule -> rule.defaultLimit() != RuleSpec.NO_LIMIT)
        .forEach(rule -> limits.put(rule.name(), rule.defaultLimit()));
    return held.withRules(
        held.rules().stream()
            .map(
                rule ->
                    rule.withEachPlace(
                        place ->
                            place.limit() == rule.defaultLimit()
                                ? place.withLimit(limits.getOrDefault(rule.name(), place.limit()))
                                : place))
            .toList());
  }

  /** Files need a place for each rule, and an agent for each kind and tag. */
  private static Stream<MissionItem> enoughForSoundFiles(Mission files) {
    Set<List<List<String>>> sorts = new HashSet<>();
    return Stream.concat(
        files.agents().stream()
            .filter(
                row ->
                    sorts.add(
                        List.of(
                            row.kinds(),
                            row.tags().stream()
                                .filter(
                                    tag ->
                                        files.rules().stream()
                                            .anyMatch(
                                                rule -> Unicode.contains(rule.namedTags(), tag)))
                                .toList())))
            .map(row -> MissionItem.ofAgent(row.name())),
        files.rules().stream()
            .flatMap(
                rule ->
                    rule.places().stream()
                        .min(Comparator.comparingInt(place -> place.shape().getNumPoints()))
                        .map(place -> MissionItem.ofPlace(rule.name(), place.name()))
                        .stream()));
  }
}
