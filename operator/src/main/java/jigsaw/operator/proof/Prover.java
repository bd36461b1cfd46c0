package jigsaw.operator.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.core.decide.Decider;
import jigsaw.core.log.Base;
import jigsaw.core.log.Marker;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.Json;
import jigsaw.files.LogLines;
import jigsaw.files.VerdictJson;
import tools.jackson.databind.node.ObjectNode;

/** Gathers a bundle for one verdict: a header with the mission and the claim, then signed logs. */
public final class Prover {
  static final int VERSION = 1;

  private Prover() {}

  public static void write(ClusterClient cluster, Verdict verdict, Consumer<String> lines) {
    if (verdict.answer() == Answer.UNKNOWN
        || verdict.contradicted()
        || verdict.broke() == Limit.TWO_ACCOUNTS) {
      throw new RefusedException(
          "only a Clear that stands, or a Violation that signed logs show, can be proved");
    }
    Mission mission = cluster.mission();
    ObjectNode header = Json.MAPPER.createObjectNode().put("jigsaw_proof", VERSION);
    header.set("verdict", new VerdictJson(mission).toJson(verdict, null));
    header.put("keys", cluster.keys().encode());
    lines.accept(header.put("mission", MissionCodec.encode(mission)).toString());
    long window = mission.windowOf(verdict.fromMs());
    for (Map.Entry<Integer, Long> needed : neededSeqs(new Rulebook(mission), verdict).entrySet()) {
      logThrough(cluster, needed.getKey(), window, needed.getValue(), verdict.answer())
          .forEach(lines);
    }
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
      byRoster.decide(verdict.toMs());
      for (Verdict open : byRoster.open(verdict.rule(), verdict.place(), verdict.toMs())) {
        open.missing().forEach(missing -> needed.put(missing.agent(), 0L));
      }
    }
    return needed;
  }

  /** The event that proves a stay may lie in a later window, and then needs a later marker. */
  private static List<String> logThrough(
      ClusterClient cluster, int agent, long window, long seq, Answer answer) {
    for (long ahead = 0; ; ahead = 2 * ahead + 1) {
      List<String> lines = cluster.signedLog(agent, window + ahead);
      List<Marker> markers = new ArrayList<>();
      int sealedLines = 0;
      int firstLine = 0;
      for (int i = 0; i < lines.size(); i++) {
        int before = markers.size();
        List<Base> bases = new ArrayList<>();
        LogLines.read(lines.get(i), agent + 1, _ -> {}, markers::add, bases::add);
        bases.forEach(base -> markers.add(base.marker()));
        // A Clear rests on one unbroken run of each log.
        firstLine = bases.isEmpty() || answer != Answer.CLEAR ? firstLine : i;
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
