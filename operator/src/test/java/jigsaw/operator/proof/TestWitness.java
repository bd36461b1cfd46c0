package jigsaw.operator.proof;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.net.Authority;
import jigsaw.net.NodeIdentity;
import jigsaw.wire.keys.KeyRing;
import tools.jackson.databind.JsonNode;

/** A cluster whose node n1 signs for proofs, and whose n3 has been revoked. */
final class TestWitness {
  static final Authority AUTHORITY = Authority.create();
  static final NodeIdentity NODE = AUTHORITY.issue("n1", "localhost");
  static final NodeIdentity SECOND_NODE = AUTHORITY.issue("n2", "localhost");

  private TestWitness() {}

  static ProofTerms terms(Mission mission) {
    return new ProofTerms(
        mission,
        KeyRing.NONE,
        new Witnesses(AUTHORITY.trust().certificate().getPublicKey(), List.of("n3")));
  }

  /** Writes a bundle that leaves nothing out of its logs. */
  static void writeWhole(
      ProofTerms terms,
      Prover.Logs logs,
      Prover.Witness witness,
      List<Verdict> runs,
      Consumer<String> lines) {
    Prover prover = new Prover(terms, logs, (_, _, _) -> List.of(), witness);
    prover.keepWhole(IntStream.range(0, terms.mission().agents().size()).boxed().toList());
    prover.write(runs, lines);
  }

  /** A node that calls every window Clear. */
  static Prover.Witness credulous(NodeIdentity node) {
    return (fingerprint, rule, place, fromMs, toMs) ->
        new StandingClears(fingerprint, rule, place, RangeSet.of(fromMs, toMs - 1), toMs)
            .signedBy(node.certificate(), node.key());
  }

  /** What an honest node says of a whole flight. */
  static JsonNode clears(LongFunction<Verdict> truth) {
    return clears(truth, NODE);
  }

  static JsonNode clears(LongFunction<Verdict> truth, NodeIdentity node) {
    RangeSet clear = new RangeSet();
    for (int window = SignedFlight.FIRST; window < SignedFlight.END; window++) {
      Verdict verdict = truth.apply(window);
      if (verdict.isAllClear()) {
        clear.add(verdict.fromMs(), verdict.toMs() - 1);
      }
    }
    return new StandingClears(terms(SignedFlight.MISSION).digest(), "crowding", "cell", clear, 1)
        .signedBy(node.certificate(), node.key());
  }
}
