package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cell is added around an agent that has been there since before its log's base. */
@Tag("slow")
class AddedCellExpiryTest {
  @Test
  @ExpectedToFail(
      value = "the stay's range begins at the last event that has expired",
      withExceptions = AssertionError.class)
  void itsViolationNamesNoExpiredEvent() {
    Throwable broken = catchThrowable(() -> ChangeRun.runExpiring(910_002_207));

    if (broken != null && !String.valueOf(broken.getMessage()).contains("expired, but see")) {
      throw new IllegalStateException("the seed fails for another reason", broken);
    }
    assertThat(broken).isNull();
  }
}
