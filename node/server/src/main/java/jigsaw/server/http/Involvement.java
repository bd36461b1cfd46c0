package jigsaw.server.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.mission.query.Rollup;
import jigsaw.mission.query.VerdictScan;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The joint Violations in which each squad's, region's or agent's events have a part. Their own
 * roll-ups cover only limits, and would read as all-clear without this.
 */
final class Involvement {
  private static final int MOST_LISTED = 20;

  private final VerdictJson json;
  private final Rollup.Level level;
  private final Map<String, List<Verdict.Subject>> byName = new HashMap<>();
  private boolean whole = true;

  Involvement(VerdictJson json, Rollup.Level level) {
    this.json = json;
    this.level = level;
  }

  void add(VerdictScan.Page page) {
    whole &= page.unavailable().isEmpty();
    for (Verdict verdict : page.verdicts()) {
      // A limits record that contradicts a Clear names every event of the joint violation.
      List<Verdict.Subject> broken =
          verdict.rule() == Verdict.LIMITS ? verdict.contradicts() : List.of(verdict.subject());
      verdict.events().stream()
          .map(range -> nameOf(json.mission().rosterHistory(range.agent()).at(verdict.fromMs())))
          .distinct()
          .forEach(name -> byName.computeIfAbsent(name, _ -> new ArrayList<>()).addAll(broken));
    }
  }

  /** False if a shard could not be asked. */
  boolean isWhole() {
    return whole;
  }

  void addTo(ObjectNode record, Rollup run) {
    List<Verdict.Subject> during =
        byName.getOrDefault(run.name(), List.of()).stream()
            .filter(about -> about.fromMs() < run.toMs() && run.fromMs() < about.toMs())
            .toList();
    RangeSet broken = new RangeSet();
    during.forEach(about -> broken.add(about.fromMs(), about.toMs() - 1));
    RangeSet times = broken.within(run.fromMs(), run.toMs() - 1);
    ArrayNode periods = record.putArray("part_in_times");
    for (int i = 0; i < times.rangeCount(); i++) {
      periods
          .addObject()
          .put("from", Times.format(times.first(i)))
          .put("to", Times.format(times.last(i) + 1));
    }
    List<List<String>> places =
        during.stream()
            .map(at -> List.of(json.ruleName(at.rule()), json.placeName(at.rule(), at.place())))
            .distinct()
            .toList();
    ArrayNode listed = record.put("part_in_total", places.size()).putArray("part_in");
    places.stream()
        .limit(MOST_LISTED)
        .forEach(at -> listed.addObject().put("rule", at.getFirst()).put("place", at.getLast()));
  }

  private String nameOf(AgentSpec agent) {
    return switch (level) {
      case SQUAD -> agent.squad();
      case REGION -> agent.region();
      default -> agent.name();
    };
  }
}
