package jigsaw.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import jigsaw.net.ResourceGuard.Caller;
import jigsaw.wire.Timings;
import org.junit.jupiter.api.Test;

class ResourceGuardTest {
  private static final long HEAP_BYTES = 288 << 20;

  private final List<Integer> closed = new ArrayList<>();
  private long mostFiles;
  private long openFiles = 200;
  private long liveBytes;
  private long nowMs;
  private IntToLongFunction silentMs = _ -> 0;
  private ResourceGuard guard = withFiles(1000);

  @Test
  void agentsAreRefusedFirstThenOperatorsThenPeersAndTheDiskKeepsSomeFiles() {
    assertThat(admitAll(Caller.AGENT)).isEqualTo(550);
    assertThat(guard.shortages()).singleElement().asString().contains("open files", "1000");

    assertThat(admitAll(Caller.OPERATOR)).isPositive();
    assertThat(admitAll(Caller.PEER)).isPositive();
    assertThat(openFiles).isLessThan(1000 - 25);
  }

  @Test
  void agentsComeBackOnceFilesAreFreeAndTheShortageIsThenNoLongerShown() {
    admitAll(Caller.AGENT);
    openFiles = 200;
    nowMs += 60_000;

    assertThat(guard.admits(Caller.AGENT)).isTrue();
    assertThat(guard.shortages()).isEmpty();
  }

  @Test
  void norOnceTheLimitHasBeenRaised() {
    admitAll(Caller.AGENT);
    mostFiles = 4000;
    nowMs += 1000;

    assertThat(guard.admits(Caller.AGENT)).isTrue();
    assertThat(guard.shortages()).isEmpty();
  }

  @Test
  void theNewestAgentsGiveWayWhenOthersHaveTakenTheReserve() {
    admitAll(Caller.AGENT);
    openFiles += 200;
    nowMs += 1000;

    assertThat(guard.admits(Caller.AGENT)).isFalse();
    assertThat(closed).hasSize(200).allMatch(agent -> agent >= 350);
  }

  @Test
  void standbysGiveWayAFewAtATimeToAnAgentThatIsRefused() {
    admitAll(Caller.AGENT);
    silentMs = link -> link % 2 == 0 ? Timings.AGENT_HEARTBEAT_MS : Timings.LINK_UNUSED_MS;
    nowMs += 1000;

    assertThat(guard.admits(Caller.AGENT)).isFalse();
    assertThat(guard.admits(Caller.AGENT)).isFalse();
    assertThat(closed).containsExactly(1, 3, 5, 7, 9, 11, 13, 15);

    openFiles -= closed.size();
    nowMs += 1000;
    assertThat(guard.admits(Caller.AGENT)).isTrue();
    assertThat(closed).hasSize(8);
  }

  @Test
  void agentsMakeRoomForAStandInAndStayOutWhileItStarts() {
    admitAll(Caller.AGENT);

    assertThat(guard.makeRoomFor(300)).isTrue();
    openFiles -= closed.size();
    assertThat(1000 - openFiles).isGreaterThan(400);
    nowMs += 1000;
    assertThat(guard.admits(Caller.AGENT)).isFalse();
    assertThat(guard.admits(Caller.OPERATOR)).isTrue();

    nowMs += 10_000;
    assertThat(guard.admits(Caller.AGENT)).isTrue();
  }

  @Test
  void aStandInThatCannotFitWaitsAndCostsNoAgentItsConnection() {
    guard = withFiles(450);
    assertThat(admitAll(Caller.AGENT)).isPositive();

    assertThat(guard.makeRoomFor(300)).isFalse();
    assertThat(closed).isEmpty();
    assertThat(guard.shortages()).singleElement().asString().contains("open files", "450");
  }

  @Test
  void aSmallOrFullHeapRefusesOnlyAgents() {
    guard = withFiles(1_000_000);
    liveBytes = HEAP_BYTES * 9 / 10;
    assertThat(guard.admits(Caller.AGENT)).isFalse();
    assertThat(guard.admits(Caller.OPERATOR)).isTrue();
    assertThat(guard.shortages()).singleElement().asString().contains("memory", "288 MiB");

    liveBytes = 0;
    nowMs += 1000;
    assertThat(admitAll(Caller.AGENT)).isEqualTo(2048);
  }

  @Test
  void aThreadThatTheSystemRefusesIsNamedAndStopsNothing() {
    List<Error> refusals = new ArrayList<>();
    Thread refused =
        new Thread() {
          @Override
          public void start() {
            throw new OutOfMemoryError("unable to create native thread");
          }
        };

    ResourceGuard.start(refused, refusals::add);

    assertThat(refusals).hasSize(1);
    assertThat(ResourceGuard.ofProcess().shortages())
        .singleElement()
        .asString()
        .contains("threads");
  }

  private ResourceGuard withFiles(long most) {
    mostFiles = most;
    return new ResourceGuard(
        new Gauges(() -> mostFiles, () -> openFiles, HEAP_BYTES, () -> liveBytes, () -> nowMs));
  }

  private int admitAll(Caller caller) {
    int admitted = 0;
    while (guard.admits(caller)) {
      int number = admitted++;
      openFiles++;
      if (caller == Caller.AGENT) {
        guard.add(
            new ResourceGuard.AgentLink(
                () -> silentMs.applyAsLong(number), () -> closed.add(number)));
      }
    }
    return admitted;
  }
}
