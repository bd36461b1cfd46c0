package jigsaw.cli.shift;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Spelling;
import jigsaw.files.verdict.VerdictJson;
import picocli.CommandLine.Option;

/** Which of the feed's records {@code watch} prints. */
final class FeedFilter {
  @Option(names = "--rule", paramLabel = "R", description = "Only this rule, which may be limits.")
  private String rule = "";

  @Option(names = "--place", paramLabel = "P", description = "Only this place; in limits, agent.")
  private String place = "";

  @Option(
      names = "--answer",
      paramLabel = "ANSWER",
      split = ",",
      description = "Some of violation, unknown and clear. A marked Clear always passes.")
  private List<Answer> answers = new ArrayList<>();

  @Option(names = "--agent", paramLabel = "A", description = "Only records that name this agent.")
  private String agent = "";

  /** A misspelt name would pass for calm. */
  void check(ClusterClient client) {
    if ((rule + place + agent).isEmpty()) {
      return;
    }
    Mission mission =
        client.about(place.isEmpty() || agent.isEmpty() ? place + agent : "").mission();
    Stream<String> rules = mission.rules().stream().map(RuleSpec::name);
    rule = require("rule", rule, Stream.concat(rules, Stream.of(Names.LIMITS)));
    Stream<String> places =
        mission.rules().stream()
            .filter(one -> rule.isEmpty() || one.name().equals(rule))
            .flatMap(one -> one.places().stream().map(PlaceSpec::name));
    Stream<String> agents =
        mission.agents().stream()
            .map(AgentSpec::name)
            .filter(_ -> rule.isEmpty() || rule.equals(Names.LIMITS));
    place = require("place", place, Stream.concat(places, agents));
    agent = require("agent", agent, mission.agents().stream().map(AgentSpec::name));
  }

  boolean passes(Verdict verdict, VerdictJson names) {
    return (rule.isEmpty() || rule.equals(names.ruleName(verdict.rule())))
        && (place.isEmpty() || place.equals(names.placeName(verdict.rule(), verdict.place())))
        && (answers.isEmpty()
            || answers.contains(verdict.answer())
            || verdict.contradicted()
            || (verdict.answer() == Answer.CLEAR && !verdict.isAllClear()))
        && (agent.isEmpty() || named(verdict, names).anyMatch(one -> one.name().equals(agent)));
  }

  private static Stream<AgentSpec> named(Verdict verdict, VerdictJson names) {
    return Stream.of(
            verdict.rule() == Verdict.LIMITS ? Stream.of(verdict.place()) : Stream.<Integer>empty(),
            verdict.events().stream().map(EventRange::agent),
            verdict.missing().stream().map(Missing::agent))
        .flatMap(some -> some)
        .map(names.mission().agents()::get);
  }

  /** Returns the name as the mission spells it. */
  private static String require(String what, String typed, Stream<String> existing) {
    List<String> all = existing.distinct().toList();
    String name = Spelling.spelling(all, typed);
    if (!name.isEmpty() && !all.contains(name)) {
      throw new InputException("--" + what, 0, Spelling.unknown(what, name, all));
    }
    return name;
  }
}
