package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Step;

/**
 * A sequence rule's steps, and the search for pieces that take them. A piece is a span of the times
 * at which it may have happened. Its weight has a bit for each step that it can take.
 */
record Sequences(Trace trace, RuleSpec rule) {
  /** Tells events apart, but for one pair in two thousand million. */
  static int keyOf(int agent, long seq) {
    return (int) ((agent * 1_000_003L + seq) % Integer.MAX_VALUE);
  }

  private int stepsWith(Predicate<Step> test) {
    List<Step> steps = rule.steps();
    return IntStream.range(0, steps.size())
        .filter(i -> test.test(steps.get(i)))
        .map(i -> 1 << i)
        .sum();
  }

  /** The steps that the event may be, whoever made it. */
  int mayMatch(Event event) {
    return stepsWith(
        step ->
            step.type().equals(OracleRule.typeOf(event))
                && step.where().entrySet().stream()
                    .allMatch(
                        wanted -> {
                          String given = OracleRule.field(event, wanted.getKey());
                          return given == null || OracleRule.mayBeMeant(given, wanted.getValue());
                        }));
  }

  int mayBeTaken(int agent, Event event) {
    int matching = mayMatch(event);
    return matching == 0
        ? 0
        : matching & stepsWith(step -> hasTag(trace.rowAt(agent, event.timeMs()), step));
  }

  int surelyTaken(int agent, Event event) {
    return mayBeTaken(agent, event)
        & stepsWith(
            step ->
                step.where().entrySet().stream()
                    .allMatch(
                        wanted ->
                            wanted.getValue().equals(OracleRule.field(event, wanted.getKey()))));
  }

  private static boolean hasTag(AgentSpec agent, Step step) {
    return step.tags().isEmpty() || !Collections.disjoint(step.tags(), agent.tags());
  }

  boolean collectsFromAfar(AgentSpec agent) {
    return !agent.kinds().isEmpty()
        && stepsWith(step -> step.type().equals("collect") && hasTag(agent, step)) != 0;
  }

  boolean isOpenTo(AgentSpec agent) {
    return !hiddenBy(Event.blind(0, 0, 0, 0), agent).isEmpty();
  }

  /** The words for those of the agent's possible steps that the event, if it is a blind, hides. */
  List<String> hiddenBy(Event blind, AgentSpec agent) {
    return rule.steps().stream()
        .filter(step -> hasTag(agent, step))
        .flatMap(step -> hiddenOf(step, blind, agent))
        .distinct()
        .toList();
  }

  private Stream<String> hiddenOf(Step step, Event blind, AgentSpec agent) {
    boolean everyKind = Loss.names(blind, "collect");
    if (!step.type().equals("collect")) {
      String word = step.type().equals("emit") ? "emit" : "action:" + step.type();
      return Stream.of(word)
          .filter(_ -> Loss.names(blind, word) || (everyKind && Loss.names(blind, "emit")));
    }
    Stream<String> words = agent.kinds().stream().map(kind -> "collect:" + kind);
    if (rule.scope() == RuleSpec.Scope.FLEET) {
      if (everyKind) {
        return Stream.of("collect");
      }
      words =
          Arrays.stream(blind.label().split(" ", -1)).filter(word -> word.startsWith("collect:"));
    }
    String kind = step.where().get("kind");
    return words.filter(
        word ->
            (kind == null || word.equals("collect:" + kind))
                && (everyKind || Loss.names(blind, word)));
  }

  /**
   * The seconds in which a sequence of these pieces can end.
   *
   * @param leastGapS 1, or 0 if steps may share a second
   */
  List<WeightedSpans.Span> ends(List<WeightedSpans.Span> pieces, int leastGapS) {
    int last = rule.steps().size() - 1;
    List<WeightedSpans.Span> ends = new ArrayList<>();
    for (WeightedSpans.Span piece : pieces) {
      for (long second = piece.fromMs() / 1000;
          takes(piece, last) && 1000 * second < piece.toMs();
          second++) {
        long firstSecond = second - rule.withinMs() / 1000;
        if (precede(
            pieces, last - 1, firstSecond, second - leastGapS, leastGapS, List.of(piece.key()))) {
          ends.add(
              new WeightedSpans.Span(
                  1000 * second, 1000 * second + 1000, WeightedSpans.ADDS_UP, 1));
        }
      }
    }
    return ends;
  }

  /**
   * Whether other events than those used can take that step and all earlier ones in these seconds.
   */
  private static boolean precede(
      List<WeightedSpans.Span> pieces,
      int step,
      long firstSecond,
      long lastSecond,
      int leastGapS,
      List<Integer> used) {
    if (step < 0) {
      return true;
    }
    for (WeightedSpans.Span piece : pieces) {
      long second = Math.min(lastSecond, (piece.toMs() - 1) / 1000);
      if (takes(piece, step)
          && !used.contains(piece.key())
          && second >= Math.max(firstSecond, piece.fromMs() / 1000)
          && precede(
              pieces,
              step - 1,
              firstSecond,
              second - leastGapS,
              leastGapS,
              Stream.concat(used.stream(), Stream.of(piece.key())).toList())) {
        return true;
      }
    }
    return false;
  }

  private static boolean takes(WeightedSpans.Span piece, int step) {
    return (piece.weight() >> step & 1) != 0;
  }
}
