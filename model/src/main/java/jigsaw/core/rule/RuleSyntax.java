package jigsaw.core.rule;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.spec.Settings;

/**
 * The keys and places that a type of rule takes in the mission file.
 *
 * @param type the value of the key {@code type}
 * @param settings what holds for all its places
 * @param limitKey the key, and the property of a feature, that gives a place's limit, or empty
 */
public record RuleSyntax(
    String type, List<Setting> settings, String limitKey, long minLimit, boolean allowsPoints) {
  public boolean hasLimit() {
    return !limitKey.isEmpty();
  }

  /** The settings for which a feature may have values of its own. */
  public List<Setting.Distance> distances() {
    return settings.stream()
        .filter(Setting.Distance.class::isInstance)
        .map(Setting.Distance.class::cast)
        .toList();
  }

  public List<String> keys() {
    List<String> keys = new ArrayList<>(List.of("name", "type", "places", "scope"));
    keys.addAll(List.of(Settings.AGENTS, Settings.HEIGHTS, Settings.DURING, Settings.SEVERITY));
    settings.forEach(setting -> keys.add(setting.key()));
    if (hasLimit()) {
      keys.add(limitKey);
    }
    return keys;
  }
}
