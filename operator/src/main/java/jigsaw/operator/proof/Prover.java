package jigsaw.operator.proof;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.trace.LogLines;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.files.verdict.VerdictText;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gathers a bundle for one place's verdicts: a header with the claims and an {@link MissionExcerpt}
 * of the mission, then signed logs.
 */
public final class Prover {
  static final int VERSION = 5;

  private static final int LOGS_AT_ONCE = 4;

  /** Gives an agent's stored log, through its first marker from a window on. */
  interface Logs {
    List<String> signedLog(int agent, long window);
  }

  /** Gives the signed {@link ClearStatements} for a place and a period. */
  interface Witness {
    JsonNode clears(String fingerprint, String rule, String place, long fromMs, long toMs);
  }

  private final ProofTerms terms;
  private final MissionExcerpts excerpts;
  private final Logs logs;
  private final AbridgedLog.Parts parts;
  private final Witness witness;

  /** The agents whose logs go in from their start, unbroken. */
  private final Set<Integer> whole = new HashSet<>();

  /** By agent, where each abridged log of the last bundle ended. */
  private final Map<Integer, Marker> abridgedEnds = new ConcurrentHashMap<>();

  Prover(ProofTerms terms, Logs logs, AbridgedLog.Parts parts, Witness witness) {
    this.terms = terms;
    this.excerpts = new MissionExcerpts(terms);
    this.logs = logs;
    this.parts = parts;
    this.witness = witness;
  }

  public static Prover of(ProofTerms terms, ClusterClient cluster) {
    Witness witness =
        (fingerprint, rule, place, fromMs, toMs) ->
            ClearStatements.gather(
                cluster,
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
    AbridgedLog.Parts parts =
        (agent, after, through) -> cluster.signedLogAfter(terms.mission(), agent, after, through);
    return new Prover(terms, logs, parts, witness);
  }

  /**
   * Says whether another bundle could do better than the one that was rejected. What was left out
   * of a log may have lifted a doubt, so the next has the logs in question whole.
   */
  public boolean canMend(Verifier.RejectedException rejection) {
    return keepWhole(rejection.lacking().stream().filter(abridgedEnds::containsKey).toList());
  }

  boolean keepWhole(List<Integer> agents) {
    return whole.addAll(agents);
  }

  public void write(List<Verdict> runs, Consumer<String> lines) {
    Mission mission = terms.mission();
    for (Verdict run : runs) {
      if (run.answer() == Answer.UNKNOWN
          || (run.answer() == Answer.CLEAR && !run.isAllClear())
          || run.contradicted()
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
    // A breach of limits lists the Clears that it contradicts. They are at other places, and the
    // proof neither shows those nor claims anything about them.
    runs.forEach(run -> listed.add(json.toJson(run, null).without("contradicts")));
    if (claims.anyClear()) {
      Names names = new Names(mission);
      Verdict first = runs.getFirst();
      header.set(
          "clears",
          witness.clears(
              excerpts.digest(),
              names.rule(first.rule()),
              names.place(first.rule(), first.place()),
              first.fromMs(),
              claims.toMs()));
    }
    ObjectNode rehearsed = header.deepCopy().put("jigsaw_proof", Verifier.WHOLE_MISSION);
    terms.addTo(rehearsed);
    NamedSites sites = new NamedSites(mission, claims);
    Set<String> named = new HashSet<>();
    // What the header must show depends on the sites that the logs name, so they wait for it.
    try (HeldLines held = new HeldLines()) {
      Consumer<String> note =
          line ->
              LogLines.read(
                  line,
                  mission.agents().size(),
                  batch -> sites.in(batch).forEach(named::add),
                  _ -> {},
                  _ -> {});
      writeLogs(
          claims,
          new Sequels(rehearsed, claims.anyRestsOnAbsence(mission), note.andThen(held::add)));
      excerpts.forClaims(claims, named).addTo(header);
      lines.accept(header.toString());
      held.giveTo(lines);
    }
  }

  private void writeLogs(Claims claims, Sequels bundle) {
    Rulebook rulebook = terms.rulebook();
    long window = terms.mission().windowOf(claims.toMs() - 1);
    boolean anyViolation =
        claims.runs().stream().anyMatch(run -> !Claims.restsOnAbsence(run, terms.mission()));
    boolean anyAbsence = claims.anyRestsOnAbsence(terms.mission());
    AbridgedLog.Scope scope =
        new AbridgedLog.Scope(rulebook, new Omissions(rulebook, claims.runs()), parts, window);
    abridgedEnds.clear();
    neededAgents(rulebook, claims).entrySet().stream()
        .gather(
            Gatherers.mapConcurrent(
                LOGS_AT_ONCE,
                one -> Map.entry(one.getKey(), read(scope, claims, one.getKey(), one.getValue()))))
        .forEachOrdered(
            one -> bundle.write(one.getKey(), one.getValue().linesFor(anyAbsence, anyViolation)));
    bundle.complete(window, (agent, through) -> sequel(rulebook, agent, through, anyViolation));
  }

  /** Each with the events of its own that a Violation names. */
  private static Map<Integer, RangeSet> neededAgents(Rulebook rulebook, Claims claims) {
    Map<Integer, RangeSet> needed = new TreeMap<>();
    Stream.concat(
            claims.lastOfAbsence(rulebook.mission()).stream()
                .flatMap(run -> neededSeqs(rulebook, run).keySet().stream()),
            leaversDuringClears(rulebook.mission(), claims.runs()).boxed())
        .forEach(agent -> needed.put(agent, new RangeSet()));
    for (Verdict run : claims.runs()) {
      for (EventRange range : run.events()) {
        needed.computeIfAbsent(range.agent(), _ -> new RangeSet()).add(range.first(), range.last());
      }
    }
    return needed;
  }

  private ProvableLog read(AbridgedLog.Scope scope, Claims claims, int agent, RangeSet named) {
    Predicate<Marker> signed = terms.signatureCheck();
    ProvableLog abridged =
        whole.contains(agent) ? null : AbridgedLog.read(scope, signed, agent, named);
    if (abridged != null) {
      Optional.ofNullable(abridged.lastSeal()).ifPresent(end -> abridgedEnds.put(agent, end));
      return abridged;
    }
    long window = scope.lastWindow();
    // The event that proves a stay may lie in a later window, and a marker may seal nothing.
    for (long ahead = 0; ; ahead = 2 * ahead + 1) {
      ProvableLog log =
          new ProvableLog(scope.rulebook(), signed, agent, logs.signedLog(agent, window + ahead));
      boolean worthRereading =
          claims.anyRestsOnAbsence(terms.mission()) && log.endsOnUnsignedBase() && ahead == 0;
      if (!worthRereading
          && log.isEnough(window, named.isEmpty() ? 0 : named.max(), window + ahead)) {
        return log;
      }
    }
  }

  /** The log through a later window, from its last line in the bundle or before. */
  private List<String> sequel(Rulebook rulebook, int agent, long through, boolean anyViolation) {
    Marker end = abridgedEnds.get(agent);
    List<String> stored =
        end == null ? logs.signedLog(agent, through) : parts.after(agent, end.window(), through);
    List<String> lines =
        new ArrayList<>(
            new ProvableLog(rulebook, terms.signatureCheck(), agent, stored)
                .linesFor(true, anyViolation));
    if (end != null) {
      Collections.replaceAll(lines, LogLines.of(LogBase.bare(end)), LogLines.of(end));
    }
    return lines;
  }

  /** The last window no longer needs such an agent, but the earlier ones may. */
  private static IntStream leaversDuringClears(Mission mission, List<Verdict> runs) {
    List<Verdict> clears =
        runs.stream()
            .filter(run -> Claims.restsOnAbsence(run, mission) && run.rule() != Verdict.LIMITS)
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
                            && service.servingPeriodEndMs(sinceMs) < runs.getLast().toMs();
                      });
            });
  }

  /**
   * A Violation needs its own events; a Clear or a shortfall, every agent that the roster alone
   * does not excuse.
   */
  static Map<Integer, Long> neededSeqs(Rulebook rulebook, Verdict verdict) {
    Map<Integer, Long> needed = new TreeMap<>();
    verdict.events().forEach(range -> needed.merge(range.agent(), range.last(), Math::max));
    if (Claims.restsOnAbsence(verdict, rulebook.mission())) {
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
