package jigsaw.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimingsTest {
  @Test
  void onlyALargeFleetWithLongWindowsSpreadsItsMarkersFurther() {
    assertThat(Timings.markerSpreadMs(6000, 10_000)).isEqualTo(500);
    assertThat(Timings.markerSpreadMs(12_000, 10_000)).isEqualTo(800);
    assertThat(Timings.markerSpreadMs(50_000, 10_000)).isEqualTo(1000);
    assertThat(Timings.markerSpreadMs(50_000, 1000)).isEqualTo(500);
  }
}
