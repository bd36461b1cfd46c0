package jigsaw.operator.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.core.decide.Decider;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.trace.LogLines;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.files.verdict.VerdictText;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gathers a bundle for one place's verdicts: a header with the mission and the claims, then signed
 * logs.
 */
public final class Prover {
  /** A bundle of one window has one claim, as it had before there were periods. */
  static final int ONE_WINDOW = 1;

  static final int PERIOD = 2;

  private Prover() {}

  public static void write(ClusterClient cluster, List<Verdict> runs, Consumer<String> lines) {
    Mission mission = cluster.mission();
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
    ObjectNode header = Json.MAPPER.createObjectNode();
    if (claims.toMs() - runs.getFirst().fromMs() == mission.windowMs()) {
      header.put("jigsaw_proof", ONE_WINDOW).set("verdict", json.toJson(runs.getFirst(), null));
    } else {
      ArrayNode listed = header.put("jigsaw_proof", PERIOD).putArray("verdicts");
      runs.forEach(run -> listed.add(json.toJson(run, null)));
    }
    header.put("keys", cluster.allKeys().encode());
    lines.accept(header.put("mission", MissionCodec.encode(mission)).toString());
    Rulebook rulebook = new Rulebook(mission);
    Map<Integer, Long> needed = new TreeMap<>();
    Stream.concat(
            runs.stream().filter(run -> run.answer() != Answer.CLEAR), claims.lastClears().stream())
        .forEach(
            run ->
                neededSeqs(rulebook, run)
                    .forEach((agent, seq) -> needed.merge(agent, seq, Math::max)));
    long window = mission.windowOf(claims.toMs() - 1);
    needed.forEach(
        (agent, seq) -> logThrough(cluster, agent, window, seq, claims.anyClear()).forEach(lines));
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

  /** The event that proves a stay may lie in a later window, and then needs a later marker. */
  private static List<String> logThrough(
      ClusterClient cluster, int agent, long window, long seq, boolean forClear) {
    for (long ahead = 0; ; ahead = 2 * ahead + 1) {
      List<String> lines = cluster.signedLog(agent, window + ahead);
      List<Marker> markers = new ArrayList<>();
      int sealedLines = 0;
      int firstLine = 0;
      for (int i = 0; i < lines.size(); i++) {
        int before = markers.size();
        List<LogBase> bases = new ArrayList<>();
        LogLines.read(lines.get(i), agent + 1, _ -> {}, markers::add, bases::add);
        bases.forEach(base -> markers.add(base.marker()));
        // A Clear rests on one unbroken run of each log.
        firstLine = bases.isEmpty() || !forClear ? firstLine : i;
        sealedLines = markers.size() > before ? i + 1 : sealedLines;
      }
      if (markers.isEmpty()
          || markers.getLast().lastSeq() >= seq
          || markers.getLast().window() < window + ahead) {
        return lines.subList(firstLine, sealedLines);
      }
    }
  }
}
