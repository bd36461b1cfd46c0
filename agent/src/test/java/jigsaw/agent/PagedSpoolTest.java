package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.host.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A spool holds many times what fits in memory. */
class PagedSpoolTest {
  private static final long MEMORY_BYTES = 16 << 10;
  private static final AgentSettings SETTINGS =
      new AgentSettings(256 << 10, 3000).fitting(12 * MEMORY_BYTES);

  private final LineRig robot = new LineRig(1, 10_000, 2000, SETTINGS);
  private final List<Long> picturesMs = new ArrayList<>();
  private final List<Long> refusedMs = new ArrayList<>();
  private long mostHeldBytes;
  private boolean tellsOfClock;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongJamLosesNothingAndEndsClear(boolean bootsInIt) {
    tellsOfClock = bootsInIt;
    work(5);
    robot.rig.robot.radio().jam();
    if (bootsInIt) {
      robot.reboot(0, -3_600_000);
    }
    work(600);
    assertThat(mostHeldBytes).isLessThan(2 * MEMORY_BYTES);
    assertThat(pages().size() > 20).isEqualTo(bootsInIt);
    robot.rig.robot.radio().up();
    work(30);

    assertEachPictureOnce();
    assertThat(robot.squad.blinds()).noneMatch(blind -> blind.value() > picturesMs.get(1));
    robot.assertAllClear();
    assertThat(pages()).isEmpty();
    assertThat(mostHeldBytes).isLessThan(2 * MEMORY_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLivePictureGoesBeforeMostOfTheBacklog(boolean hadTheTime) {
    work(5);
    robot.rig.robot.radio().jam();
    robot.rig.robot.radio().reset();
    if (!hadTheTime) {
      robot.restart(100, true);
    }
    work(600);
    robot.rig.robot.radio().up();
    robot.rig.robot.radio().delay(20_000, 0);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.numbered(robot.picture(0)));
    robot.tell(robot.alive().numbered("camera", picturesMs.size()));
    while (robot.stored(EventType.COLLECT).stream().noneMatch(one -> one.timeMs() >= actedMs)) {
      if (robot.world.wallMs() > actedMs + 60_000) {
        throw new IllegalStateException("the picture never came");
      }
      robot.world.runFor(1);
    }
    assertThat(robot.squad.events.size()).isLessThan((int) (robot.squad.events.lastKey() / 2));
  }

  @Test
  void withNoWordOfTheClockABlindStandsForEachPictureThatFollowsABootAndIsNotStored() {
    work(5);
    robot.rig.robot.radio().jam();
    robot.reboot(0, -3_600_000);
    work(600);
    robot.rig.robot.radio().up();
    work(30);

    assertEachPictureOnceOrInDoubt(List.of(5, 6));
    assertThat(robot.verdicts())
        .noneMatch(verdict -> verdict.isAllClear() && verdict.toMs() > picturesMs.get(5));
  }

  /** An agent of 0.4.0 leaves all its lines so, however many. A page must fit the memory. */
  @Test
  void linesThatWaitTogetherBecomeSeveralPages() {
    robot.rig.robot.radio().jam();
    robot.reboot(0, 0);
    robot.rig.robot.pause();
    for (int line = 0; line < 300; line++) {
      robot.rig.post(robot.numbered(robot.position(0)), _ -> {});
    }
    robot.rig.robot.resume();
    robot.world.runFor(5000);
    if (pages().isEmpty()) {
      throw new IllegalStateException("nothing was paged out");
    }

    assertThat(pages()).hasSizeGreaterThan(1);
  }

  @Test
  void aBacklogThatIsNotAcknowledgedLeavesMemory() {
    robot.squad.withholding.addAll(List.of(0, 1, 2));
    work(600);
    assertThat(mostHeldBytes).isLessThan(2 * MEMORY_BYTES);
    robot.squad.withholding.clear();
    robot.rig.robot.radio().reset();
    work(30);

    assertEachPictureOnce();
    robot.assertAllClear();
  }

  /** Each becomes a blind from the mission's start, a time that its feed has not vouched for. */
  @Test
  void linesThatCannotBeDatedAlsoComeBackOnlyAsTheLogIsAcknowledged() {
    robot.rig.robot.radio().jam();
    robot.reboot(0, 0);
    work(300);
    robot.reboot(1000, 0);
    int pages = pages().size();
    robot.squad.withholding.addAll(List.of(0, 1, 2));
    robot.rig.robot.radio().up();
    robot.world.runFor(20_000);
    assertThat(pages()).hasSizeBetween(pages / 2, pages - 1);
    robot.squad.withholding.clear();
    robot.rig.robot.radio().reset();
    work(60);

    assertThat(pages()).isEmpty();
    assertThat(picturesMs.subList(3, 300)).allMatch(robot::doubtsPictureAt);
    assertThat(storedPicturesMs()).hasSize(60);
    robot.assertNoViolation();
  }

  /** Their blinds are all in one window, whose digest must outlast each run. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartsWhileLinesThatCannotBeDatedComeBackLoseNothing(boolean cleanly) {
    robot.rig.robot.radio().jam();
    robot.reboot(0, 0);
    work(300);
    robot.reboot(1000, 0);
    robot.rig.robot.radio().up();
    for (int left = pages().size(); left > 0; left = pages().size()) {
      while (pages().size() > Math.max(0, left - 8)) {
        robot.world.runFor(7);
      }
      robot.restart(100, cleanly);
    }
    work(30);

    assertThat(robot.squad.blinds())
        .filteredOn(blind -> blind.extra().contains("imagery"))
        .hasSize(300);
    robot.assertNoViolation();
  }

  @ParameterizedTest
  @CsvSource({
    "1,true",
    "7,true",
    "23,true",
    "61,true",
    "1,false",
    "7,false",
    "23,false",
    "61,false"
  })
  void powerCutsWhileThePagesComeBackLoseNothing(int stepMs, boolean tells) {
    tellsOfClock = tells;
    robot.rig.robot.radio().jam();
    robot.reboot(0, 3_600_000);
    work(400);
    robot.world.runFor(500);
    robot.rig.robot.radio().up();
    int cuts = 0;
    for (int left = pages().size(); left > 0; left = pages().size()) {
      while (pages().size() > Math.max(0, left - 12)) {
        robot.world.runFor(stepMs);
      }
      robot.reboot(100, -60_000);
      cuts++;
    }
    work(30);

    assertThat(cuts).isGreaterThan(2);
    assertEachPictureOnceOrInDoubt(tells ? List.of() : List.of(0, 1, 400, 401));
    robot.assertNoViolation();
  }

  @Test
  void aFullSpoolRefusesWithDoubtAndGoesOn() {
    robot.rig.robot.radio().jam();
    robot.reboot(0, 0);
    while (robot.tell(robot.numbered(robot.position(0))).refusal() == null) {
      robot.world.runFor(49);
    }
    long refusedMs = robot.world.wallMs();
    assertThat(robot.number).isGreaterThan(SETTINGS.spoolBytes() / 10);
    robot.rig.robot.radio().up();
    robot.world.runFor(60_000);
    work(30);

    assertThat(robot.doubtsPictureAt(refusedMs + 1000)).isTrue();
    assertEachPictureOnce();
    robot.assertNoViolation();
  }

  @Test
  void aDamagedPageIsDoubtAndTheRestIsDelivered() {
    robot.rig.robot.radio().jam();
    robot.reboot(0, 0);
    work(200);
    robot.rig.robot.disk().flipBit("spool", pages().get(3), 4000);
    robot.rig.robot.radio().up();
    work(30);

    assertThat(robot.rig.troubles).extracting(Trouble::kind).containsExactly(Trouble.Kind.DAMAGED);
    List<Long> storedMs = storedPicturesMs();
    assertThat(storedMs).hasSizeBetween(picturesMs.size() - 6, picturesMs.size() - 1);
    assertThat(picturesMs)
        .allMatch(timeMs -> isNear(storedMs, timeMs) || robot.doubtsPictureAt(timeMs));
    robot.assertNoViolation();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 23, 61})
  void powerCutsWhileEventsLeaveMemoryAndComeBackLoseNothing(int stepMs) {
    work(5);
    robot.rig.robot.radio().jam();
    work(300);
    robot.reboot(100, 0);
    robot.rig.robot.radio().up();
    for (int cut = 0; cut < 6; cut++) {
      int stored = robot.squad.events.size();
      robot.world.runUntil(() -> robot.squad.events.size() > stored, 5000);
      robot.world.runFor(stepMs);
      robot.reboot(100, 0);
    }
    work(30);

    assertEachPictureOnce();
    assertThat(robot.rig.troubles).isEmpty();
    robot.assertAllClear();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBacklogWhoseFilesAreDamagedOrDeletedIsDeliveredWhole(boolean deleted) {
    work(5);
    robot.rig.robot.radio().jam();
    robot.rig.robot.radio().reset();
    work(300);
    Disk disk = robot.rig.robot.host().disk("spool-delivered");
    if (deleted) {
      disk.list().forEach(disk::delete);
    } else {
      robot.rig.robot.disk().flipBit("spool-delivered", disk.list().getFirst(), 4000);
      robot.restart(100, true);
    }
    robot.rig.robot.radio().up();
    work(60);

    assertThat(robot.rig.troubles).isEmpty();
    assertEachPictureOnce();
    robot.assertAllClear();
    robot.restart(100, true);
    assertThat(robot.rig.robot.disk().fileNames("spool"))
        .noneMatch(name -> name.startsWith("backlog-"));
  }

  @Test
  void aBacklogThatLosesBothCopiesIsNamedAndSealsNothing() {
    work(5);
    robot.rig.robot.radio().jam();
    robot.rig.robot.radio().reset();
    work(300);
    Disk disk = robot.rig.robot.host().disk("spool-delivered");
    disk.list().forEach(disk::delete);
    Disk spool = robot.rig.robot.host().disk("spool");
    spool.list().stream().filter(name -> name.startsWith("backlog-")).forEach(spool::delete);
    int lostPictures = picturesMs.size();
    work(100);
    robot.rig.robot.radio().up();
    work(10);

    assertThat(robot.rig.troubles).extracting(Trouble::kind).containsOnly(Trouble.Kind.GONE);
    assertThat(robot.squad.events.size()).isLessThan((int) (robot.squad.events.lastKey() / 2));
    assertThat(picturesMs.subList(lostPictures, picturesMs.size()))
        .allMatch(timeMs -> isNear(storedPicturesMs(), timeMs));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFlippedBitCostsNothingOnATightDiskNorOneInEachCopy(boolean inBoth) {
    work(5);
    robot.rig.robot.radio().jam();
    robot.rig.robot.radio().reset();
    if (!inBoth) {
      robot.rig.robot.disk().leaveFree((2 << 20) + (240 << 10));
    }
    work(300);
    robot.rig.robot.disk().flipBit("spool-delivered", "delivered-1", 4000);
    if (inBoth) {
      robot.rig.robot.disk().flipBit("spool", "backlog-1", 15_000);
    }
    robot.restart(100, true);
    robot.rig.robot.radio().up();
    work(60);

    assertThat(robot.rig.troubles).isEmpty();
    assertEachPictureOnce();
    robot.assertAllClear();
  }

  /** Twenty lines a second from two feeds, one of which lags. */
  private void work(int seconds) {
    for (int second = 0; second < seconds; second++) {
      long number = picturesMs.size() + 1L;
      picturesMs.add(robot.world.wallMs() - 200);
      Line picture = tellsOfClock ? robot.picture(200).afterClockSet(0) : robot.picture(200);
      if (robot.tell(picture.numbered("camera", number)).refusal() != null) {
        refusedMs.add(picturesMs.getLast());
      }
      for (int i = 0; i < 19; i++) {
        assertThat(robot.tell(robot.numbered(robot.position(0))).refusal()).isNull();
        robot.world.runFor(51);
        mostHeldBytes = Math.max(mostHeldBytes, robot.rig.agent().log().heldBytes());
      }
    }
    robot.tell(robot.alive().numbered("camera", picturesMs.size()));
    robot.tell(robot.numbered(robot.position(0)));
    robot.world.runFor(1500);
  }

  private void assertEachPictureOnce() {
    List<Long> storedMs = storedPicturesMs();
    assertThat(refusedMs).isEmpty();
    assertThat(storedMs).hasSameSizeAs(picturesMs);
    assertThat(picturesMs).allMatch(timeMs -> isNear(storedMs, timeMs));
  }

  /** Only those may be in doubt, which came within a second or so of a boot with another clock. */
  private void assertEachPictureOnceOrInDoubt(List<Integer> afterBoots) {
    List<Long> storedMs = storedPicturesMs();
    assertThat(picturesMs)
        .filteredOn(timeMs -> !isNear(storedMs, timeMs))
        .hasSize(picturesMs.size() - storedMs.size())
        .matches(lost -> lost.containsAll(refusedMs))
        .allMatch(timeMs -> afterBoots.contains(picturesMs.indexOf(timeMs)))
        .allMatch(timeMs -> timeMs < robot.mission.startsMs() || robot.doubtsPictureAt(timeMs));
  }

  private List<Long> storedPicturesMs() {
    return robot.squad.events.values().stream()
        .map(LateRecord::unwrapped)
        .filter(event -> event.type() == EventType.COLLECT)
        .map(Event::timeMs)
        .toList();
  }

  private static boolean isNear(List<Long> timesMs, long timeMs) {
    return timesMs.stream().anyMatch(other -> Math.abs(other - timeMs) <= 100);
  }

  private List<String> pages() {
    return robot.rig.robot.disk().fileNames("spool").stream()
        .filter(name -> name.startsWith("waiting-"))
        .toList();
  }
}
