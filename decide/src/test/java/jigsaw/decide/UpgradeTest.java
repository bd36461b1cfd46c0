package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.verdict.Answer;
import org.junit.jupiter.api.Test;

/** What the squads kept under an earlier release goes on to give the right verdicts. */
class UpgradeTest {
  private static final int A = 0;
  private static final int B = 1;

  @Test
  void aStayThatAnOldCheckpointReportsAfterTheUpgradeIsCutToo() {
    ScriptedShard shard = oldRelease();
    shard.record(A, Event.off(at(1), lat(0), lon(0), at(3600)));
    shard.seal(10, A, B);
    shard.decide(13);
    shard.follow(Amendment.end(shard.mission(), "a", at(50), false));
    visitAndAssertAlone(shard);
  }

  private static void visitAndAssertAlone(ScriptedShard shard) {
    shard.record(B, Event.position(at(41), lat(0), lon(0)));
    shard.seal(90, B);
    shard.decide(93);

    assertThat(shard.verdict(CELLS, 40).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(CELLS, 50).answer()).isEqualTo(Answer.CLEAR);
  }

  private static ScriptedShard oldRelease() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 100));
    Rulebook rules = new Rulebook(shard.mission());
    shard.reportAs(
        report -> {
          List<Fact> facts =
              report.facts().stream()
                  .map(fact -> fact.rule() == CELLS ? withPlainStays(rules, fact) : fact)
                  .toList();
          return new Report(
              facts, report.doubts(), report.breaches(), report.coverage(), report.outlines());
        });
    return shard;
  }

  /** Release 0.2.0 wrote one length for a stay, whether events or promises proved it. */
  private static Fact withPlainStays(Rulebook rules, Fact presence) {
    ByteWriter present = new ByteWriter();
    presence.write(new Columns(), present);
    ByteReader in = new ByteReader(present.toBytes());
    ByteWriter out = new ByteWriter().varint(in.varint());
    int stays = in.count();
    out.varint(stays);
    for (int stay = 0; stay < stays; stay++) {
      out.varint(in.varint()).varint(in.varint());
      long lengthMs = in.varint();
      if (lengthMs == 0) {
        long promisedMs = in.varint();
        if (promisedMs == 0) {
          long _ = in.varint();
          promisedMs = in.varint() + in.varint();
        }
        lengthMs = promisedMs + in.varint();
      }
      out.varint(lengthMs).varint(in.varint());
    }
    return rules.readFact(CELLS, presence.place(), new Columns(), new ByteReader(out.toBytes()));
  }
}
