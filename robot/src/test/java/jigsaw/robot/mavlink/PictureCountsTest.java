package jigsaw.robot.mavlink;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.robot.mavlink.CameraReport.Counter;
import jigsaw.robot.mavlink.CameraReport.Picture;
import org.junit.jupiter.api.Test;

class PictureCountsTest {
  private static final int CAMERA = 100;

  @Test
  void twoAnswersToOneQuestionAreOneTotal() {
    PictureCounts counts = new PictureCounts(0);
    counts.total(CAMERA, 0, 1000);
    Picture picture = new Picture(new Counter(CAMERA, "index", 0, 0), 0, true, 1900, 0, 0, 0);
    assertThat(counts.count(picture, 0, 1900, 1900)).isEmpty();

    counts.total(CAMERA, 0, 2000);
    counts.total(CAMERA, 0, 2001);
    counts.total(CAMERA, 1, 3000);
    assertThat(counts.unreported(10_000)).isEmpty();

    counts.total(CAMERA, 2, 3001);
    assertThat(counts.unreported(10_000)).hasSize(1);
  }

  @Test
  void aLateReportThatATotalMayHaveCountedStandsForNoLaterPicture() {
    PictureCounts counts = new PictureCounts(0);
    counts.total(CAMERA, 0, 1000);
    counts.total(CAMERA, 0, 2000);
    counts.total(CAMERA, 1, 3000);
    Picture picture = new Picture(new Counter(CAMERA, "index", 0, 0), 0, true, 1500, 0, 0, 0);
    assertThat(counts.count(picture, 0, 1500, 3100)).isEmpty();

    counts.total(CAMERA, 2, 4000);

    assertThat(counts.unreported(10_000)).contains(new PictureCounts.Gap(3000, 4000));
  }
}
