package jigsaw.core.report;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** What one replica tells one shard in one step. The coverage counts after all the rest. */
public record Report(
    List<Fact> facts, List<Doubt> doubts, List<Breach> breaches, List<Coverage> coverage) {
  public boolean isEmpty() {
    return facts.isEmpty() && doubts.isEmpty() && breaches.isEmpty() && coverage.isEmpty();
  }

  public void write(ByteWriter out) {
    out.list(facts, (fact, to) -> fact.write(to.varint(fact.rule()).varint(fact.place())))
        .list(doubts, Doubt::write)
        .list(breaches, Breach::write)
        .list(coverage, Coverage::write);
  }

  /** Reads a report; the mission's rulebook reads its facts. */
  public static Report read(Fact.Reader rulebook, ByteReader in) {
    return new Report(
        in.list(from -> rulebook.readFact(from.index(), from.index(), from)),
        in.list(Doubt::read),
        in.list(Breach::read),
        in.list(Coverage::read));
  }
}
