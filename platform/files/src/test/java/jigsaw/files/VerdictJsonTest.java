package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import jigsaw.core.verdict.Awaited;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.trace.AckLine;
import jigsaw.files.verdict.VerdictJson;
import org.junit.jupiter.api.Test;

class VerdictJsonTest {
  private static final VerdictJson JSON = new VerdictJson(Samples.mission());
  private static final Verdict.Subject MILL = new Verdict.Subject(0, 0, 10_000, 30_000);
  private static final List<EventRange> EVENTS = List.of(new EventRange(0, 4410, 4411));
  private static final List<Missing> MISSING =
      List.of(new Missing(1, 1201, Missing.OPEN, 10_000, Missing.Cause.SILENT));

  @Test
  void usesTheContractsNames() {
    assertThat(JSON.write(Verdict.violation(MILL, Evidence.INCOMPLETE, EVENTS, MISSING), "c"))
        .isEqualTo(
            """
            {"rule":"jigsaw","place":"mill","from":"1970-01-01T00:00:10Z","to":"1970-01-01T00:00:30Z",\
            "answer":"violation","evidence":"incomplete","scope":"reach","version":1,\
            "events":[{"agent":"d-17","first":4410,"last":4411}],\
            "missing":[{"agent":"18","first":1201,"last":null,"since":"1970-01-01T00:00:10Z","cause":"silent"}],\
            "cursor":"c"}""");
  }

  @Test
  void everyKindOfRecordReadsBack() {
    for (Verdict verdict :
        List.of(
            Verdict.clear(MILL, true),
            Verdict.violation(MILL, Evidence.INCOMPLETE, EVENTS, MISSING).asUnavailable(),
            Verdict.unknown(MILL, Evidence.INCOMPLETE, MISSING, true).asUnavailable(),
            Verdict.unknown(MILL, Evidence.INCOMPLETE, MISSING, true).withAwaited(Awaited.PROOFS),
            Verdict.unknown(
                MILL,
                Evidence.LOST,
                List.of(new Missing(0, 3, 3, 12_345, Missing.Cause.NO_FIX, 30_000)),
                true),
            Verdict.limits(1, 0, 10_000, Limit.SENSOR_RANGE, EVENTS, List.of(MILL)),
            Verdict.unknown(
                new Verdict.Subject(0, VerdictJson.ALL_PLACES, 0, 10_000),
                Evidence.INCOMPLETE,
                MISSING,
                false),
            Verdict.clear(
                new Verdict.Subject(VerdictJson.ALL_RULES, VerdictJson.ALL_PLACES, 0, 10_000),
                false))) {
      assertThat(JSON.read(JSON.write(verdict, null)))
          .isEqualTo(new VerdictJson.Line(verdict, null));
    }
  }

  @Test
  void aViolationWhoseEvidenceIsUnavailableStaysOne() {
    Verdict open = Verdict.violation(MILL, Evidence.INCOMPLETE, EVENTS, MISSING).asUnavailable();

    assertThat(JSON.write(open, null))
        .contains("\"answer\":\"violation\",\"unavailable\":true")
        .doesNotContain("evidence", "awaits");
    assertThat(JSON.text().describe(open)).startsWith("VIOLATION");
  }

  @Test
  void aRollUpThatContradictsAClearIsStillAViolation() {
    Verdict.Subject all = new Verdict.Subject(Verdict.LIMITS, VerdictJson.ALL_PLACES, 0, 10_000);
    Verdict rollup = Verdict.violation(all, Evidence.COMPLETE, EVENTS, List.of()).asContradicted();

    assertThat(JSON.text().describe(rollup))
        .startsWith("VIOLATION")
        .contains("contradicts a Clear")
        .doesNotContain("was Clear");
  }

  @Test
  void acknowledgementsReadBackAndBadLinesAreRefused() {
    AckLine ack = new AckLine("d-17", 1, 420, 1_799_128_800_050L);
    assertThat(ack.toJson())
        .isEqualTo("{\"agent\":\"d-17\",\"first\":1,\"last\":420,\"at\":1799128800050}");
    assertThat(AckLine.parse(ack.toJson())).isEqualTo(ack);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> AckLine.parse("{\"agent\":\"d-17\"}"))
        .withMessageContaining("first");
  }
}
