package jigsaw.core.verdict;

import static jigsaw.core.verdict.Missing.Cause.BLIND;
import static jigsaw.core.verdict.Missing.Cause.DECLARED_LOST;
import static jigsaw.core.verdict.Missing.Cause.EXPIRED;
import static jigsaw.core.verdict.Missing.Cause.TOO_CLOSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A run shows only what its last window lacks, so it must not hide another cause. */
class LostRunTest {
  @Test
  void expiredEvidenceIsNotHiddenByTheSameAgentsBlindSpell() {
    Verdict expired = lost(0, gap(2, EXPIRED), gap(2, BLIND));

    assertThat(expired.isContinuedBy(lost(1, gap(2, BLIND)))).isFalse();
    assertThat(expired.isContinuedBy(lost(1, gap(2, BLIND), gap(2, EXPIRED)))).isTrue();
  }

  @Test
  void oneAgentsSpoolIsNotHiddenByAnothers() {
    Verdict awaitsBoth = lost(0, gap(0, DECLARED_LOST), gap(1, DECLARED_LOST));

    assertThat(awaitsBoth.isContinuedBy(lost(1, gap(0, TOO_CLOSE), gap(1, DECLARED_LOST))))
        .isFalse();
  }

  private static Missing gap(int agent, Missing.Cause cause) {
    return new Missing(agent, 1, 1, 0, cause);
  }

  private static Verdict lost(long window, Missing... missing) {
    Verdict.Subject about = new Verdict.Subject(0, 0, window * 1000, (window + 1) * 1000);
    return Verdict.unknown(about, Evidence.LOST, List.of(missing), true);
  }
}
