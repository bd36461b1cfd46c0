package jigsaw.operator.reconstruction;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.UnreachableException;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Explanation;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.trace.ExpiredLine;
import jigsaw.operator.explain.EvidenceLines;
import tools.jackson.databind.node.ObjectNode;

/** The events that an incident's verdicts rest on, as far as there is room. */
final class ScenePieces {
  /** By agent, the numbers that the verdicts name. */
  static final String NAMED = "named";

  static final int MOST_PIECES = 5000;

  /** A budget's ranges span all that its agents logged between their emissions. */
  private static final int MOST_READ = 200_000;

  private record Piece(int agent, Event event, String type) {}

  private final Rulebook rulebook;
  private final ClusterClient cluster;
  private final List<String> away;
  private final BooleanSupplier hasTime;
  private final List<Piece> pieces = new ArrayList<>();
  private final Map<Integer, RangeSet> asked = new HashMap<>();
  private final Map<Integer, RangeSet> named = new HashMap<>();
  private final Set<String> cut = new LinkedHashSet<>();
  private final Set<String> expired = new LinkedHashSet<>();
  private final Set<String> unavailable = new LinkedHashSet<>();
  private final Set<String> summed = new LinkedHashSet<>();

  ScenePieces(
      Rulebook rulebook, ClusterClient cluster, List<String> away, BooleanSupplier hasTime) {
    this.rulebook = rulebook;
    this.cluster = cluster;
    this.away = away;
    this.hasTime = hasTime;
  }

  /** Fetches the pieces among a verdict's events. Its agents share the room that is left. */
  void add(Verdict verdict, List<EventRange> events) {
    Mission mission = rulebook.mission();
    Explanation rule =
        verdict.rule() == Verdict.LIMITS
            ? null
            : rulebook.rules().get(verdict.rule()).explanation();
    for (EventRange range : events) {
      named.computeIfAbsent(range.agent(), _ -> new RangeSet()).add(range.first(), range.last());
    }
    Map<Integer, RangeSet> byAgent = new TreeMap<>();
    for (EventRange range : rule == null ? events : rule.telling(events)) {
      byAgent.computeIfAbsent(range.agent(), _ -> new RangeSet()).add(range.first(), range.last());
    }
    int room = (MOST_PIECES - pieces.size()) / Math.max(1, byAgent.size());
    byAgent.forEach(
        (agent, all) -> {
          if (mission.isDelegate(agent)) {
            summed.add(mission.homeOfAgent(agent));
            return;
          }
          RangeSet earlier = asked.computeIfAbsent(agent, _ -> new RangeSet());
          RangeSet wanted = all.minus(earlier);
          earlier.addAll(all);
          Predicate<Event> tells =
              event -> rule == null || rule.tells(agent, event, verdict.place());
          if (away.contains(mission.homeOfAgent(agent))
              || !fetch(agent, wanted, tells, room, MOST_READ / byAgent.size())) {
            unavailable.add(nameOf(agent));
          }
        });
  }

  /** False if some could not be read. */
  private boolean fetch(int agent, RangeSet wanted, Predicate<Event> tells, int room, long most) {
    int full = pieces.size() + room;
    Consumer<String> lines =
        text -> {
          ObjectNode line = EvidenceLines.unwrapped((ObjectNode) Json.MAPPER.readTree(text));
          Event event = ExpiredLine.matches(line) ? null : EvidenceLines.eventOf(line);
          if (event == null) {
            expired.add(nameOf(agent));
          } else if (tells.test(event) && pieces.size() < full) {
            pieces.add(new Piece(agent, event, line.path("type").asString("")));
          } else if (tells.test(event)) {
            cut.add(nameOf(agent));
          }
        };
    long left = most;
    for (int i = 0; i < wanted.rangeCount(); i++) {
      if (left == 0 || pieces.size() == full || !hasTime.getAsBoolean()) {
        cut.add(nameOf(agent));
        break;
      }
      long last = Math.min(wanted.last(i), wanted.first(i) + left - 1);
      left -= last - wanted.first(i) + 1;
      if (last < wanted.last(i)) {
        cut.add(nameOf(agent));
      }
      try {
        if (!cluster.evidence(agent, wanted.first(i), last, lines)) {
          return false;
        }
      } catch (UnreachableException e) {
        return false;
      }
    }
    return true;
  }

  /** All whose events the verdicts name, whether or not those could be read. */
  Stream<String> agents() {
    return asked.keySet().stream().sorted().map(this::nameOf);
  }

  Stream<Event> events() {
    return pieces.stream().map(Piece::event);
  }

  void addTo(TimedFeatures part) {
    pieces.forEach(piece -> part.addPiece(nameOf(piece.agent), piece.event, piece.type));
    ObjectNode ranges = part.json().putObject(NAMED);
    named.forEach((agent, seqs) -> ranges.set(nameOf(agent), FurtherPieces.toJson(seqs)));
    part.omit(TimedFeatures.Why.CUT, "These agents have more pieces, which explain lists", cut);
    part.omit(
        TimedFeatures.Why.CUT,
        "These regions give only totals, whose pieces explain lists",
        summed);
    part.omit(TimedFeatures.Why.EXPIRED, "Some pieces of these agents have expired", expired);
    part.omit(
        TimedFeatures.Why.UNAVAILABLE, "These agents' pieces cannot be read now", unavailable);
  }

  private String nameOf(int agent) {
    return rulebook.mission().agents().get(agent).name();
  }
}
