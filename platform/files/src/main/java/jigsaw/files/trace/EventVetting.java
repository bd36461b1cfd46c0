package jigsaw.files.trace;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import tools.jackson.databind.JsonNode;

/** Refuses an event that is well formed, but would not count as its writer must have meant. */
final class EventVetting {
  private static final int MAX_REMARKS = 100;
  private static final int MAX_VETTED = 1000;
  private static final List<String> ACTION_TYPES = List.of("collect", "emit", "blind", "off");

  private final Mission mission;
  private final Consumer<String> remarks;
  private final Set<String> kinds;
  private final Set<String> ownActions;
  private final Set<String> sites = new HashSet<>();
  private final Map<String, String> siteOfBareName = new HashMap<>();
  private final Set<String> remarked = new HashSet<>();
  private final Set<List<Object>> vetted = new HashSet<>();

  /** It tells {@code remarks}, once each, of what is legal but probably a mistake. */
  EventVetting(Mission mission, Set<String> kinds, Consumer<String> remarks) {
    this.mission = mission;
    this.kinds = kinds;
    this.remarks = remarks;
    ownActions = mission.ownActions();
    for (RuleSpec rule : mission.rules()) {
      for (PlaceSpec place : rule.places()) {
        sites.add(Unicode.composed(place.name()));
        siteOfBareName.put(Spelling.bare(place.name()), place.name());
      }
    }
  }

  /** Throws IllegalArgumentException with the cause. */
  void vet(Event event) {
    boolean acts = event.type() == EventType.COLLECT || event.type() == EventType.EMIT;
    boolean in1970 = event.timeMs() < 1L << 32;
    // Presence and doubt carry over the start. An action would count for nothing.
    if (event.timeMs() < mission.startsMs() && (acts || in1970)) {
      boolean seconds = in1970 && event.timeMs() * 1000 >= mission.startsMs();
      throw new IllegalArgumentException(
          "the event's time, "
              + Times.format(event.timeMs())
              + ", is before the mission starts at "
              + Times.format(mission.startsMs())
              + (seconds ? "; is it in seconds, not milliseconds?" : ""));
    }
    String label = event.label();
    if (event.timeMs() >= mission.endOf(mission.lastWindow())) {
      remark("events from here on are after the mission's end, and have no verdicts");
    } else if (event.type() == EventType.COLLECT
        && !kinds.contains(Spelling.spelling(kinds, label))) {
      throw new IllegalArgumentException(Spelling.unknown("kind", label, kinds));
    } else if (event.type() == EventType.OTHER) {
      vetOtherType(event);
    } else if (!event.extra().isEmpty()) {
      ActionLookalikes.refuse(event, kinds);
    }
    if (!event.site().isEmpty() && !sites.contains(Unicode.composed(event.site()))) {
      vetUnknownSite(event.site());
    }
  }

  private void vetUnknownSite(String site) {
    String meant = siteOfBareName.get(Spelling.bare(site));
    if (meant != null) {
      throw new IllegalArgumentException(
          "no rule knows the site '%s'; did you mean '%s'?".formatted(site, meant));
    }
    remark("no rule knows the site '" + site + "', so this counts for every site in range");
  }

  private void vetOtherType(Event event) {
    String type = event.label();
    JsonNode rest = ActionLookalikes.fieldsOf(event);
    // Comparing spellings is slow, and a trace has few types.
    List<Object> form = List.of(type, ActionLookalikes.telltales(rest));
    if (vetted.contains(form) || ownActions.contains(type)) {
      return;
    }
    ActionLookalikes.refuse(event, kinds);
    if (vetted.size() < MAX_VETTED) {
      vetted.add(form);
    }
    String meant = rest.has("amount") ? "emit" : Spelling.suggestion(type, ACTION_TYPES);
    if (meant != null) {
      remark("the type '" + type + "' counts only as a position; did you mean '" + meant + "'?");
    }
  }

  private void remark(String remark) {
    if (remarked.size() < MAX_REMARKS && remarked.add(remark)) {
      remarks.accept(remark);
    }
  }
}
