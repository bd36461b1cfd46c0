package jigsaw.core.change;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;

/** A {@link StatedMission} taken apart into its items, which can be compared and exchanged. */
public final class MissionItems {
  /** The digest of an item that a mission does not have. */
  public static final String ABSENT = "";

  private static final int DIGEST_BYTES = 12;
  private static final Mission EMPTY =
      new Mission("", 1, 0, Mission.NO_END, 1000, 0, List.of(), List.of(), List.of());

  /** Each as a mission that holds nothing else, so that the mission's codec covers every field. */
  private final Map<MissionItem, Mission> values;

  private final Map<MissionItem, String> digests = new HashMap<>();

  private MissionItems(Map<MissionItem, Mission> values) {
    this.values = values;
  }

  public static MissionItems of(Mission stated) {
    Map<MissionItem, Mission> values = new LinkedHashMap<>();
    values.put(MissionItem.ENDS, EMPTY.endingAt(stated.endsMs()));
    for (RuleSpec rule : stated.rules()) {
      values.put(
          MissionItem.ofRule(rule.name()), EMPTY.withRules(List.of(rule.withPlaces(List.of()))));
      for (PlaceSpec place : rule.places()) {
        values.put(MissionItem.ofPlace(rule.name(), place.name()), EMPTY.withAreas(List.of(place)));
      }
    }
    for (int agent = 0; agent < stated.agents().size(); agent++) {
      AgentSpec row = stated.agents().get(agent);
      Mission alone =
          row.area() == AgentSpec.NO_AREA
              ? EMPTY.withAgents(List.of(row))
              : EMPTY
                  .withAgents(List.of(row.withArea(0)))
                  .withAreas(List.of(stated.areas().get(row.area())));
      values.put(
          MissionItem.ofAgent(row.name()),
          stated.isStored(agent) ? alone.withStored(_ -> true) : alone);
    }
    return new MissionItems(values);
  }

  public Set<MissionItem> items() {
    return Collections.unmodifiableSet(values.keySet());
  }

  /**
   * A row's first position, first state and key are left out, since no later roster changes them.
   */
  public String digest(MissionItem item) {
    Mission value = values.get(item);
    return value == null ? ABSENT : digests.computeIfAbsent(item, _ -> digestOf(limitsOf(value)));
  }

  /** The digest of a rule's own item, which has its terms and not its places. */
  public static String digestOf(RuleSpec rule) {
    return digestOf(EMPTY.withRules(List.of(rule.withPlaces(List.of()))));
  }

  /** Whether these have the rule with just those terms. */
  public boolean hasTermsOf(RuleSpec rule) {
    return digest(MissionItem.ofRule(rule.name())).equals(digestOf(rule));
  }

  /** That of all the items together, with all but their keys. */
  public String digest() {
    return digestOf(toMission(EMPTY));
  }

  private static Mission limitsOf(Mission value) {
    return value
        .withAgents(value.agents().stream().map(row -> row.withStart(null)).toList())
        .withStored(_ -> false);
  }

  private static String digestOf(Mission value) {
    List<AgentSpec> keyless = value.agents().stream().map(row -> row.withKey("")).toList();
    try {
      byte[] digest =
          MessageDigest.getInstance("SHA-256")
              .digest(MissionCodec.encode(value.withAgents(keyless)));
      return HexFormat.of().formatHex(digest, 0, DIGEST_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The items that either lacks, or that they state differently. */
  public List<MissionItem> differingFrom(MissionItems other) {
    return Stream.concat(items().stream(), other.items().stream())
        .filter(item -> !Objects.equals(values.get(item), other.values.get(item)))
        .distinct()
        .filter(item -> !digest(item).equals(other.digest(item)))
        .toList();
  }

  /** The places for which these state a region that the other does not. No digest covers that. */
  public List<MissionItem> placesMovedFrom(MissionItems other) {
    return items().stream()
        .filter(item -> item.kind() == MissionItem.Kind.PLACE && other.items().contains(item))
        .filter(
            item ->
                !placeOf(item).region().isEmpty()
                    && !Unicode.same(placeOf(item).region(), other.placeOf(item).region()))
        .toList();
  }

  /** These, but with the given items as the other has them, or lacks them. */
  public MissionItems with(Collection<MissionItem> items, MissionItems other) {
    Map<MissionItem, Mission> next = new LinkedHashMap<>(values);
    for (MissionItem item : items) {
      Mission value = other.values.get(item);
      if (value == null) {
        next.remove(item);
      } else {
        next.put(item, value);
      }
      if (value != null && item.kind() == MissionItem.Kind.PLACE) {
        next.computeIfAbsent(MissionItem.ofRule(item.rule()), other.values::get);
      }
    }
    return new MissionItems(next);
  }

  /** One of these items, as a mission that holds nothing else. */
  Mission get(MissionItem item) {
    return Objects.requireNonNull(values.get(item));
  }

  PlaceSpec placeOf(MissionItem place) {
    return get(place).areas().getFirst();
  }

  /** The terms of a rule, or of a place's rule. */
  RuleSpec ruleOf(MissionItem item) {
    return get(MissionItem.ofRule(item.rule())).rules().getFirst();
  }

  /** These, with other values in the form of {@link #get}. */
  MissionItems replacing(Map<MissionItem, Mission> others) {
    Map<MissionItem, Mission> next = new LinkedHashMap<>(values);
    next.putAll(others);
    return new MissionItems(next);
  }

  /** Only the given items, and the rules of the places among them. */
  public MissionItems only(Collection<MissionItem> items) {
    return of(EMPTY).with(items, this);
  }

  /** Puts them together again. All that is no item, such as the window, is that of the other. */
  public Mission toMission(Mission other) {
    Map<String, List<PlaceSpec>> places = new HashMap<>();
    List<AgentSpec> agents = new ArrayList<>();
    Map<PlaceSpec, Integer> areas = new LinkedHashMap<>();
    BitSet stored = new BitSet();
    values.forEach(
        (item, value) -> {
          if (item.kind() == MissionItem.Kind.PLACE) {
            places.computeIfAbsent(item.rule(), _ -> new ArrayList<>()).addAll(value.areas());
          }
          stored.set(agents.size(), value.isStored(0));
          value.agents().forEach(row -> agents.add(withAreaAmong(areas, row, value)));
        });
    List<RuleSpec> rules =
        values.values().stream()
            .flatMap(value -> value.rules().stream())
            .map(
                rule ->
                    rule.withPlaces(
                        List.copyOf(places.getOrDefault(Unicode.composed(rule.name()), List.of()))))
            .toList();
    return other
        .endingAt(Objects.requireNonNull(values.get(MissionItem.ENDS)).endsMs())
        .withRules(rules)
        .withAgents(List.copyOf(agents))
        .withAreas(List.copyOf(areas.keySet()))
        .withStored(stored::get);
  }

  private static AgentSpec withAreaAmong(
      Map<PlaceSpec, Integer> areas, AgentSpec row, Mission value) {
    if (row.area() == AgentSpec.NO_AREA) {
      return row;
    }
    return row.withArea(areas.computeIfAbsent(value.areas().getFirst(), _ -> areas.size()));
  }
}
