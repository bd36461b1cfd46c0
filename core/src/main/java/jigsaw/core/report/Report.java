package jigsaw.core.report;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** What one replica tells one shard in one step. The coverage counts after all the rest. */
public record Report(
    List<Fact> facts, List<Doubt> doubts, List<Breach> breaches, List<Coverage> coverage) {
  public boolean isEmpty() {
    return facts.isEmpty() && doubts.isEmpty() && breaches.isEmpty() && coverage.isEmpty();
  }

  /**
   * Each fact starts with the step from the last one's place, and names its rule if that differs.
   */
  public void write(ByteWriter out) {
    Columns columns = new Columns();
    int rule = 0;
    int place = 0;
    out.varint(facts.size());
    for (Fact fact : facts) {
      if (fact.rule() == rule && fact.place() >= place) {
        out.varint(2L * (fact.place() - place));
      } else {
        out.varint(2L * fact.place() + 1).varint(fact.rule());
      }
      rule = fact.rule();
      place = fact.place();
      fact.write(columns, out);
    }
    out.list(doubts, Doubt::write)
        .list(breaches, Breach::write)
        .list(coverage, (entry, to) -> entry.write(columns, to));
  }

  /** Reads a report; the mission's rulebook reads its facts. */
  public static Report read(Fact.Reader rulebook, ByteReader in) {
    Columns columns = new Columns();
    int rule = 0;
    int place = 0;
    List<Fact> facts = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      int step = in.index();
      if (step % 2 == 1) {
        rule = in.index();
        place = 0;
      }
      place += step / 2;
      facts.add(rulebook.readFact(rule, place, columns, in));
    }
    return new Report(
        facts,
        in.list(Doubt::read),
        in.list(Breach::read),
        in.list(from -> Coverage.read(columns, from)));
  }
}
