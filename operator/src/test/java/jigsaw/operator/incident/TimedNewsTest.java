package jigsaw.operator.incident;

import static jigsaw.operator.ScriptedShift.clear;
import static jigsaw.operator.ScriptedShift.collected;
import static jigsaw.operator.ScriptedShift.crowded;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.operator.ScriptedShift;
import org.junit.jupiter.api.Test;

/** A restored cluster reads the same history as fewer records, and must still repeat no id. */
class TimedNewsTest {
  @Test
  void aBreachThatReturnsAfterARestoreHasANewIdWhichNoOldNoteCovers() {
    ScriptedShift lost = numberedByTimeFrom(0);
    lost.hear(crowded(0, 1), clear(2), crowded(0, 3));
    NewsId oldPage = pageOf(lost);

    ScriptedShift restored = numberedByTimeFrom(0);
    restored.nowMs += 60_000;
    restored.hear(crowded(0, 1), clear(2), crowded(0, 4));
    restored.acknowledge(oldPage, "ada");

    assertThat(pageOf(restored).incident()).isEqualTo(oldPage.incident());
    assertThat(pageOf(restored).number()).isGreaterThan(oldPage.number());
    assertThat(restored.notes().isAcknowledged(restored.only())).isFalse();
  }

  @Test
  void thePageAfterANoteHasTheNumberOfTheFirstNewsSince() {
    ScriptedShift shift = numberedByTimeFrom(0);
    shift.hear(collected(1, 1, 1));
    shift.acknowledge(shift.only().id(), "ada");
    shift.nowMs = 2_000_000_000;
    shift.hear(collected(2, 2, 2));
    assertThat(pageOf(shift).number()).isEqualTo(2_000_000);

    shift.nowMs += 30_000;
    shift.hear(collected(3, 3, 3));
    assertThat(pageOf(shift).number()).isEqualTo(2_000_000);
    assertThat(shift.notes().latest(shift.only()).number()).isEqualTo(2_000_030);
  }

  @Test
  void aNoteOnThatPageCoversItsNews() {
    ScriptedShift shift = numberedByTimeFrom(0);
    shift.hear(collected(1, 1, 1));
    shift.acknowledge(shift.only().id(), "ada");
    shift.hear(collected(2, 2, 2));

    shift.acknowledge(pageOf(shift), "ada");

    assertThat(shift.notes().isAcknowledged(shift.only())).isTrue();
  }

  @Test
  void newsFromBeforeTheChangeOverIsCountedAndNewsOfOneSecondStillRises() {
    ScriptedShift shift = numberedByTimeFrom(2_000_000_000);
    shift.hear(crowded(0, 1), clear(2), crowded(0, 3));
    assertThat(pageOf(shift).number()).isEqualTo(2);

    shift.nowMs = 2_000_000_000;
    shift.hear(clear(4), crowded(0, 5), clear(6), crowded(0, 7));
    assertThat(pageOf(shift).number()).isEqualTo(2_000_001);
  }

  @Test
  void endlessNewsTakesBoundedRoomAndNoPagesNumberFalls() {
    News news = News.FIRST.next(10);
    int afterNote = news.firstAfter(10);
    int changes = 0;
    for (int second = 20; second < 10_000; second += 10) {
      news = news.next(second);
      assertThat(news.firstAfter(10)).isGreaterThanOrEqualTo(afterNote);
      changes += news.firstAfter(10) == afterNote ? 0 : 1;
      afterNote = news.firstAfter(10);
    }

    assertThat(news.skips()).hasSizeLessThanOrEqualTo(256);
    assertThat(changes).isLessThan(10);
  }

  @Test
  void incidentsThatMergeKeepTheLaterTimeAndDoNotAddTheirTimesUp() {
    News early = News.FIRST.next(500);
    News late = News.FIRST.next(700);

    assertThat(List.of(early.including(late), late.including(early)))
        .extracting(News::latest)
        .containsOnly(700);
  }

  private static ScriptedShift numberedByTimeFrom(long fromMs) {
    ScriptedShift shift = new ScriptedShift();
    shift.timedNewsFromMs = fromMs;
    return shift;
  }

  private static NewsId pageOf(ScriptedShift shift) {
    return new NewsId(shift.only().id(), shift.notes().episode(shift.only()));
  }
}
