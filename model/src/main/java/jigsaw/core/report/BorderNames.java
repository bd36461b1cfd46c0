package jigsaw.core.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Sha256;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import org.locationtech.jts.io.WKBWriter;

/**
 * What the rules, places, squads and logs of a slice are called between regions. A name is 64 bits
 * of a hash. That of a rule or a place covers all its terms, so regions that judge it differently
 * do not recognise each other's facts. It leaves out when the place is in force, so several places
 * of one slice may share a name. Immutable and thread-safe.
 */
public final class BorderNames {
  public static final int UNKNOWN = -1;

  private final long[] ofRule;
  private final long[][] ofPlace;
  private final Map<Long, List<Integer>> rules = new HashMap<>();
  private final Map<Long, List<Long>> places = new HashMap<>();
  private final Map<Log, Integer> logs = new HashMap<>();
  private final Map<String, Integer> squads = new HashMap<>();

  /** An agent's name may be enrolled again, so the start of its service tells its logs apart. */
  public record Log(String agent, long joinsMs) {
    public static Log of(Mission mission, int agent) {
      return new Log(mission.agents().get(agent).name(), mission.service(agent).joinsMs());
    }

    public long name() {
      return hashOf(new ByteWriter().u8('l').text(agent).varint(joinsMs));
    }
  }

  public BorderNames(Mission mission, Roster roster) {
    ofRule = mission.rules().stream().mapToLong(BorderNames::nameOf).toArray();
    ofPlace = new long[ofRule.length][];
    for (int rule = 0; rule < ofRule.length; rule++) {
      rules.computeIfAbsent(ofRule[rule], _ -> new ArrayList<>()).add(rule);
      List<PlaceSpec> specs = mission.rules().get(rule).places();
      ofPlace[rule] = new long[specs.size()];
      for (int place = 0; place < specs.size(); place++) {
        ofPlace[rule][place] = nameOf(ofRule[rule], specs.get(place));
        places
            .computeIfAbsent(ofPlace[rule][place], _ -> new ArrayList<>(1))
            .add(HotPlaces.key(rule, place));
      }
    }
    IntStream.range(0, mission.agents().size())
        .forEach(agent -> logs.put(Log.of(mission, agent), agent));
    IntStream.range(0, roster.squadCount())
        .forEach(squad -> squads.put(roster.squadName(squad), squad));
  }

  public long ofRule(int rule) {
    return ofRule[rule];
  }

  public long ofPlace(int rule, int place) {
    return ofPlace[rule][place];
  }

  /** Takes a {@link HotPlaces#key}. */
  public long ofPlace(long key) {
    return ofPlace(HotPlaces.ruleOf(key), HotPlaces.placeOf(key));
  }

  public static long ofSquad(String squad) {
    return hashOf(new ByteWriter().u8('s').text(squad));
  }

  /** Stands for the notices of pieces abroad that end in that hour. A new place may need them. */
  public static long ofOutOfBoundsEventsAt(long timeMs) {
    return timeMs / 3_600_000;
  }

  /** Whether a name stands for those of that time's hour, or of any later one. */
  public static boolean isOfOutOfBoundsEventsSince(long name, long timeMs) {
    return ofOutOfBoundsEventsAt(timeMs) <= name
        && name <= ofOutOfBoundsEventsAt(Event.MAX_TIME_MS);
  }

  public List<Integer> rulesNamed(long name) {
    return rules.getOrDefault(name, List.of());
  }

  /** Each is a {@link HotPlaces#key}. */
  public List<Long> placesNamed(long name) {
    return places.getOrDefault(name, List.of());
  }

  /** Its index, or {@link #UNKNOWN}. */
  public int agentOf(Log log) {
    return logs.getOrDefault(log, UNKNOWN);
  }

  /** Its index, or {@link #UNKNOWN}. */
  public int squadNamed(String squad) {
    return squads.getOrDefault(squad, UNKNOWN);
  }

  // These two take their records apart, so that a new term cannot be left out of a name unnoticed.

  public static long nameOf(RuleSpec rule) {
    return switch (rule) {
      case RuleSpec(String name, String type, var scope, List<PlaceSpec> _, var settings, long _) ->
          hashOf(
              new ByteWriter()
                  .u8('r')
                  .text(name)
                  .text(type)
                  .choice(scope)
                  .list(
                      settings.values().entrySet(),
                      (setting, to) -> setting.getValue().write(to.text(setting.getKey()))));
    };
  }

  private static long nameOf(long rule, PlaceSpec place) {
    return switch (place) {
      case PlaceSpec(String name, var shape, long limit, Span _, String _, var terms) -> {
        ByteWriter all =
            new ByteWriter()
                .u8('p')
                .int64(rule)
                .text(name)
                .varint(limit)
                .blob(new WKBWriter().write(shape));
        terms.write(all);
        yield hashOf(all);
      }
    };
  }

  private static long hashOf(ByteWriter terms) {
    return new ByteReader(Sha256.newDigest().digest(terms.toBytes())).int64();
  }
}
