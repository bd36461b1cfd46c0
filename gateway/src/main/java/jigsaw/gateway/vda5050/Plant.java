package jigsaw.gateway.vda5050;

import java.util.Map;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.files.text.Spelling;
import org.jspecify.annotations.Nullable;

/** What the vehicles' own words mean: where each mapId lies, and which event each actionType is. */
public final class Plant {
  private final Map<String, MapFrame> maps;
  private final Map<String, Event> actions;
  private final @Nullable Concerns anyAction;
  private final Concerns reported;

  /** The events have neither a time nor a fix. */
  public Plant(Map<String, MapFrame> maps, Map<String, Event> actions) {
    this.maps = maps;
    this.actions = actions;
    anyAction = actions.values().stream().map(Plant::concernOf).reduce(Concerns::and).orElse(null);
    reported = anyAction == null ? Concerns.POSITION : anyAction.and(Concerns.POSITION);
  }

  Map<String, MapFrame> maps() {
    return maps;
  }

  /** All that a vehicle's states report. */
  Concerns reported() {
    return reported;
  }

  /** The event that this actionType is, or null if it is not listed. */
  @Nullable Event eventOf(String actionType) {
    return actions.get(actionType);
  }

  /** The listed type of which this one seems to be a misspelling, if any. */
  @Nullable String meantBy(String actionType) {
    return actions.keySet().stream()
        .filter(listed -> !listed.equals(actionType))
        .filter(listed -> Spelling.bare(listed).equals(Spelling.bare(actionType)))
        .findFirst()
        .orElse(null);
  }

  /** What an action of this type may be, or null if nothing. With no type it may be any. */
  @Nullable Concerns mayBe(String actionType) {
    if (actionType.isEmpty()) {
      return anyAction;
    }
    String listed = actions.containsKey(actionType) ? actionType : meantBy(actionType);
    Event event = listed == null ? null : actions.get(listed);
    return event == null ? null : concernOf(event);
  }

  static Concerns concernOf(Event action) {
    if (action.type() == EventType.COLLECT) {
      return Concerns.collect(action.label());
    }
    return action.type() == EventType.EMIT ? Concerns.EMIT : Concerns.action(action.label());
  }
}
