package jigsaw.core.report;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** What one replica tells one shard in one step. The coverage counts after all the rest. */
public record Report(
    List<Fact> facts,
    List<Doubt> doubts,
    List<Breach> breaches,
    List<Coverage> coverage,
    List<Outline> outlines) {
  // The first byte says which lists follow.
  private static final int FACTS = 1;
  private static final int DOUBTS = 2;
  private static final int BREACHES = 4;
  private static final int COVERAGE = 8;
  private static final int OUTLINES = 16;

  private static final int NEAR = 32;

  /** A doubt visits every place in its agent's reach. */
  private static final int DOUBT_WEIGHT = 16;

  public Report(
      List<Fact> facts, List<Doubt> doubts, List<Breach> breaches, List<Coverage> coverage) {
    this(facts, doubts, breaches, coverage, List.of());
  }

  public static Report of(List<Fact> facts) {
    return new Report(facts, List.of(), List.of(), List.of());
  }

  public Report withFacts(List<Fact> others) {
    return new Report(others, doubts, breaches, coverage, outlines);
  }

  /** Its facts and breaches, which count once and in any order. */
  public Report orderlessPart() {
    return new Report(facts, List.of(), breaches, List.of());
  }

  /** About what it costs a shard, in facts. A shard's credit is given in the same unit. */
  public int weight() {
    return 1
        + facts.size()
        + DOUBT_WEIGHT * doubts.size()
        + breaches.size()
        + coverage.size()
        + outlines.size();
  }

  public boolean isEmpty() {
    return parts() == 0;
  }

  private int parts() {
    return (facts.isEmpty() ? 0 : FACTS)
        | (doubts.isEmpty() ? 0 : DOUBTS)
        | (breaches.isEmpty() ? 0 : BREACHES)
        | (coverage.isEmpty() ? 0 : COVERAGE)
        | (outlines.isEmpty() ? 0 : OUTLINES);
  }

  /** Returns how many of the bytes are coverage. */
  public int write(ByteWriter out) {
    Columns columns = new Columns();
    List<Fact> near = facts.stream().filter(Near.class::isInstance).toList();
    out.u8(parts() | (near.isEmpty() ? 0 : NEAR));
    if (!facts.isEmpty()) {
      writeFacts(
          near.isEmpty() ? facts : facts.stream().filter(fact -> !(fact instanceof Near)).toList(),
          columns,
          out);
    }
    if (!near.isEmpty()) {
      writeFacts(near, columns, out);
    }
    writeIfAny(doubts, Doubt::write, out);
    writeIfAny(breaches, Breach::write, out);
    int stateBytes = out.size();
    writeIfAny(coverage, (entry, to) -> entry.write(columns, to), out);
    writeIfAny(outlines, Outline::write, out);
    return out.size() - stateBytes;
  }

  private static <T> void writeIfAny(
      List<T> items, BiConsumer<T, ByteWriter> write, ByteWriter out) {
    if (!items.isEmpty()) {
      out.list(items, write);
    }
  }

  /**
   * Each fact starts with the step from the last one's place, and names its rule if that differs.
   */
  private static void writeFacts(List<Fact> facts, Columns columns, ByteWriter out) {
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
  }

  /** Reads a report; the mission's rulebook reads its facts. */
  public static Report read(Fact.Reader rulebook, ByteReader in) {
    return read(in.u8(), rulebook, in);
  }

  /** Reads a report from a checkpoint of version 1, which had four lists. */
  public static Report readFirstVersion(Fact.Reader rulebook, ByteReader in) {
    return read(FACTS | DOUBTS | BREACHES | COVERAGE, rulebook, in);
  }

  private static Report read(int parts, Fact.Reader rulebook, ByteReader in) {
    Columns columns = new Columns();
    List<Fact> facts = new ArrayList<>();
    if ((parts & FACTS) != 0) {
      readFacts(in, (rule, place) -> facts.add(rulebook.readFact(rule, place, columns, in)));
    }
    if ((parts & NEAR) != 0) {
      readFacts(in, (rule, place) -> facts.add(rulebook.readNear(rule, place, columns, in)));
    }
    return new Report(
        facts,
        (parts & DOUBTS) == 0 ? List.of() : in.list(Doubt::read),
        (parts & BREACHES) == 0 ? List.of() : Breach.readAll(in),
        (parts & COVERAGE) == 0 ? List.of() : in.list(from -> Coverage.read(columns, from)),
        (parts & OUTLINES) == 0 ? List.of() : in.list(Outline::read));
  }

  private static void readFacts(ByteReader in, BiConsumer<Integer, Integer> readOne) {
    int rule = 0;
    int place = 0;
    for (int left = in.count(); left > 0; left--) {
      int step = in.index();
      if (step % 2 == 1) {
        rule = in.index();
        place = 0;
      }
      place += step / 2;
      readOne.accept(rule, place);
    }
  }
}
