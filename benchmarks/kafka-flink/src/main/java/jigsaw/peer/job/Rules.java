package jigsaw.peer.job;

import java.io.Serializable;
import java.util.List;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;

/** A generated mission's three rules, one of each type. A key is a rule and a place in one int. */
public final class Rules {
  private static final int PLACE_BITS = 24;

  /** Opens the rules inside a Flink task, which gets its functions by Java serialisation. */
  interface Opener extends Serializable {
    Rules open();
  }

  final Mission mission;
  final int collection;
  final int budget;
  final int occupancy;
  final Places zones;
  final Places cells;
  private final Places sites;
  private final List<String> kinds;

  public Rules(Mission mission) {
    this.mission = mission;
    List<String> types = mission.rules().stream().map(RuleSpec::type).toList();
    collection = types.indexOf("collection");
    budget = types.indexOf("budget");
    occupancy = types.indexOf("occupancy");
    sites = new Places(mission.rules().get(collection).places());
    zones = new Places(mission.rules().get(budget).places());
    cells = new Places(mission.rules().get(occupancy).places());
    kinds = mission.rules().get(collection).kinds();
  }

  /** The amount of an emit, or the site and kind of a collect as one number. */
  public long valueOf(Event event) {
    return event.type() == EventType.COLLECT
        ? (long) sites.named(event.site())[0] * kinds.size() + kinds.indexOf(event.label())
        : event.value();
  }

  int siteOf(long value) {
    return (int) (value / kinds.size());
  }

  int kindOf(long value) {
    return (int) (value % kinds.size());
  }

  long withinMs(int rule) {
    return mission.rules().get(rule).withinMs();
  }

  /** The kinds, amount or agents at which the place's rule is broken. */
  long threshold(int key) {
    int rule = ruleOf(key);
    if (rule == collection) {
      return kinds.size();
    }
    long limit = mission.rules().get(rule).places().get(placeOf(key)).limit();
    return rule == budget ? limit : limit + 1;
  }

  static int key(int rule, int place) {
    return rule << PLACE_BITS | place;
  }

  static int ruleOf(int key) {
    return key >> PLACE_BITS;
  }

  static int placeOf(int key) {
    return key & ((1 << PLACE_BITS) - 1);
  }
}
