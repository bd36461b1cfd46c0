package jigsaw.node.http.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import jigsaw.evidence.query.TierStatus;
import org.junit.jupiter.api.Test;

class DiskForecastTest {
  private static final long HOUR_MS = 3_600_000;

  @Test
  void daysLeftFollowTheLastDaysGrowthAndStopAtTheReserve() {
    AtomicLong used = new AtomicLong(1000);
    DiskForecast disk = new DiskForecast(used::get, () -> TierStatus.RESERVE_BYTES + 600);
    disk.sample(0);
    assertThat(disk.daysLeft()).isEmpty();
    used.addAndGet(100);
    disk.sample(12 * HOUR_MS);
    assertThat(disk.daysLeft()).hasValue(3);
    used.addAndGet(600);
    disk.sample(36 * HOUR_MS);
    assertThat(disk.daysLeft()).hasValue(1);
  }
}
