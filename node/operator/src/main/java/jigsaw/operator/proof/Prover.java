package jigsaw.operator.proof;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.core.decide.Decider;
import jigsaw.core.log.Marker;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.files.verdict.VerdictText;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gathers a bundle for one place's verdicts: a header with the mission and the claims, then signed
 * logs.
 */
public final class Prover {
  static final int VERSION = 3;

  /** Gives an agent's stored log, through its first marker from a window on. */
  interface Logs {
    List<String> signedLog(int agent, long window);
  }

  /** Gives a node's signed {@link StandingClears} for a place and a period. */
  interface Witness {
    JsonNode clears(String fingerprint, String rule, String place, long fromMs, long toMs);
  }

  private Prover() {}

  public static void write(
      ProofTerms terms, ClusterClient cluster, List<Verdict> runs, Consumer<String> lines) {
    Witness witness =
        (fingerprint, rule, place, fromMs, toMs) ->
            cluster.document(
                "clears",
                "fingerprint",
                fingerprint,
                "rule",
                rule,
                "place",
                place,
                "from",
                Long.toString(fromMs),
                "to",
                Long.toString(toMs));
    Logs logs = (agent, window) -> cluster.signedLog(terms.mission(), agent, window);
    write(terms, logs, witness, runs, lines);
  }

  static void write(
      ProofTerms terms, Logs logs, Witness witness, List<Verdict> runs, Consumer<String> lines) {
    Mission mission = terms.mission();
    for (Verdict run : runs) {
      if (run.answer() == Answer.UNKNOWN
          || (run.answer() == Answer.CLEAR && !run.isAllClear())
          || run.broke() == Limit.TWO_ACCOUNTS) {
        throw new RefusedException(
            "only a Clear that stands, or a Violation that signed logs show, can be proved, and not this:\n"
                + new VerdictText(mission).describe(run));
      }
    }
    Claims claims = new Claims(runs);
    VerdictJson json = new VerdictJson(mission);
    ObjectNode header = Json.MAPPER.createObjectNode().put("jigsaw_proof", VERSION);
    ArrayNode listed = header.putArray("verdicts");
    runs.forEach(run -> listed.add(json.toJson(run, null)));
    if (claims.anyClear()) {
      Names names = new Names(mission);
      Verdict first = runs.getFirst();
      header.set(
          "clears",
          witness.clears(
              terms.fingerprint(),
              names.rule(first.rule()),
              names.place(first.rule(), first.place()),
              first.fromMs(),
              claims.toMs()));
    }
    terms.addTo(header);
    lines.accept(header.toString());
    Rulebook rulebook = terms.rulebook();
    Map<Integer, Long> needed = new TreeMap<>();
    Stream.concat(
            runs.stream().filter(run -> run.answer() != Answer.CLEAR), claims.lastClears().stream())
        .forEach(
            run ->
                neededSeqs(rulebook, run)
                    .forEach((agent, seq) -> needed.merge(agent, seq, Math::max)));
    leaversDuringClears(mission, runs).forEach(agent -> needed.putIfAbsent(agent, 0L));
    long window = mission.windowOf(claims.toMs() - 1);
    boolean anyViolation = runs.stream().anyMatch(run -> run.answer() == Answer.VIOLATION);
    Predicate<Marker> signed = terms.signatureCheck();
    Sequels bundle = new Sequels(header, claims.anyClear(), lines);
    needed.forEach(
        (agent, seq) -> {
          // The event that proves a stay may lie in a later window, and a marker may seal nothing.
          for (long ahead = 0; ; ahead = 2 * ahead + 1) {
            ProvableLog log =
                new ProvableLog(rulebook, signed, agent, logs.signedLog(agent, window + ahead));
            boolean worthRereading = claims.anyClear() && log.endsOnUnsignedBase() && ahead == 0;
            if (!worthRereading && log.isEnough(window, seq, window + ahead)) {
              bundle.write(agent, log.linesFor(claims.anyClear(), anyViolation));
              return;
            }
          }
        });
    bundle.complete(
        window,
        (agent, through) ->
            new ProvableLog(rulebook, signed, agent, logs.signedLog(agent, through))
                .linesFor(true, anyViolation));
  }

  /** The last window no longer needs such an agent, but the earlier ones may. */
  private static IntStream leaversDuringClears(Mission mission, List<Verdict> runs) {
    List<Verdict> clears =
        runs.stream()
            .filter(run -> run.answer() == Answer.CLEAR && run.rule() != Verdict.LIMITS)
            .toList();
    return IntStream.range(0, mission.agents().size())
        .filter(
            agent -> {
              ServicePeriod service = mission.service(agent);
              return clears.stream()
                  .anyMatch(
                      run -> {
                        long sinceMs =
                            run.fromMs()
                                - mission.rules().get(run.rule()).withinMs()
                                - mission.windowMs();
                        return service.leavesMs() > sinceMs
                            && service.stintEndMs(sinceMs) < runs.getLast().toMs();
                      });
            });
  }

  /**
   * A Violation needs its own events; a Clear, every agent that the roster alone does not excuse.
   */
  static Map<Integer, Long> neededSeqs(Rulebook rulebook, Verdict verdict) {
    Map<Integer, Long> needed = new TreeMap<>();
    verdict.events().forEach(range -> needed.merge(range.agent(), range.last(), Math::max));
    if (verdict.answer() == Answer.CLEAR) {
      Decider byRoster =
          new Decider(
              rulebook, (rule, place) -> rule == verdict.rule() && place == verdict.place());
      // An agent that is declared lost blocks nothing, and leaves settled Unknowns instead.
      Stream.concat(
              byRoster.decide(verdict.toMs()).stream(),
              byRoster.view().open(verdict.rule(), verdict.place(), verdict.toMs()).stream())
          .flatMap(record -> record.missing().stream())
          .forEach(missing -> needed.put(missing.agent(), 0L));
    }
    return needed;
  }
}
