package jigsaw.operator.proof;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.api.feed.Selector;
import jigsaw.client.ClusterClient;
import jigsaw.client.UnreachableException;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Times;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@link StandingClears} of one proof, by the machine that signed each. */
record ClearStatements(Map<String, StandingClears> bySigner) {
  private static final String SECOND = "second";

  /** One machine's signed answer to that question, with another's within it. */
  static JsonNode gather(ClusterClient cluster, String... question) {
    ObjectNode first = cluster.document("clears", question);
    List<String> failures = new ArrayList<>();
    for (int node : cluster.nodesInOrder()) {
      try {
        ObjectNode second = cluster.documentOf(node, "clears", question);
        if (!Witnesses.signerOf(second).equals(Witnesses.signerOf(first))) {
          return first.set(SECOND, second);
        }
      } catch (IOException e) {
        failures.add(cluster.nodes().get(node).name() + ": " + e.getMessage());
      }
    }
    throw new UnreachableException(
        "fewer than two nodes could sign its Clears. " + String.join("; ", failures));
  }

  static ClearStatements read(JsonNode header, ProofTerms terms) {
    Witnesses witnesses = terms.witnesses();
    if (witnesses == null || !header.has("clears")) {
      throw new MalformedException(
          "no node has signed that its Clears stand, so its logs may be cut short; make the proof again");
    }
    JsonNode first = header.get("clears");
    Map<String, StandingClears> bySigner = new HashMap<>();
    for (JsonNode signed : first.has(SECOND) ? List.of(first, first.get(SECOND)) : List.of(first)) {
      StandingClears stated = StandingClears.read(signed, witnesses);
      bySigner.put(Witnesses.signerOf(signed), stated);
    }
    return new ClearStatements(bySigner);
  }

  boolean areAQuorum() {
    return bySigner.size() >= ReportSignatures.QUORUM;
  }

  /** By when all of them still saw the Clears stand. */
  long atMs() {
    return bySigner.values().stream().mapToLong(StandingClears::atMs).min().orElseThrow();
  }

  /** Throws {@link Verifier.RejectedException} unless each states every Clear of the claims. */
  void requireFor(Claims claims, Mission mission, String digest) {
    Names names = new Names(mission);
    Verdict first = claims.runs().getFirst();
    if (Selector.isForeign(mission, first.rule(), first.place())) {
      throw new Verifier.RejectedException(
          "only the mission of a place's owner has all who could reach it");
    }
    for (StandingClears stated : bySigner.values()) {
      if (!stated.fingerprint().equals(digest)
          || !stated.rule().equals(names.rule(first.rule()))
          || !stated.place().equals(names.place(first.rule(), first.place()))) {
        throw new Verifier.RejectedException(
            "its node signed the Clears of another mission or place");
      }
      for (Verdict run : claims.runs()) {
        long otherMs = stated.clear().nextAbsent(run.fromMs());
        if (run.answer() == Answer.CLEAR && otherMs < run.toMs()) {
          throw new Verifier.RejectedException(
              "no node has signed a Clear for the window from " + Times.format(otherMs));
        }
      }
    }
  }
}
