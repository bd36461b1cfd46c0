package jigsaw.shard.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jigsaw.api.feed.FeedBlock;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.DeferredWriter;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private static final int PLACES = 200;

  private final World world = new World(1);
  private final List<Ledger> ledgers = new ArrayList<>();
  private final List<LedgerRepair> repairs = new ArrayList<>();

  LedgerTest() {
    for (int node = 0; node < 3; node++) {
      world.addMachine();
    }
    world.machines().forEach(machine -> machine.boot(this::open));
  }

  private void open(SimHost host) {
    List<Integer> others =
        IntStream.range(0, 3).filter(node -> node != host.peers().self()).boxed().toList();
    ledgers.add(new Ledger(host.disk("ledger")));
    repairs.add(
        new LedgerRepair(
            ledgers.getLast(), host.peers(), 0, host.newWorker("ledger"), () -> others, () -> 3));
  }

  @Test
  void aClearCostsAboutAByteAndNoMemory() {
    Ledger ledger = ledgers.getFirst();
    for (int window = 0; window < 200; window++) {
      int now = window;
      ledger.append(
          IntStream.range(0, 3440)
              .mapToObj(place -> Verdict.clear(about(place, now), false))
              .toList(),
          0);
    }
    assertThat((double) ledger.sizeBytes() / ledger.records()).isLessThan(1.1);
    assertThat(snapshot(ledger).length).isLessThan(3440 * 16);
    assertThat(ledger.settled(new Verdict.Subject(0, 7, 0, Long.MAX_VALUE)).get())
        .containsExactly(Verdict.clear(new Verdict.Subject(0, 7, 0, 2_000_000), false));
  }

  @Test
  void aLongListOfLostAgentsIsNotStoredAgainInEachWindow() {
    Ledger ledger = ledgers.getFirst();
    Ledger twin = ledgers.getLast();
    List<Missing> lost =
        IntStream.range(0, 500)
            .mapToObj(agent -> new Missing(agent, 1, 1, World.START_MS, Missing.Cause.BLIND))
            .toList();
    List<Verdict> written = new ArrayList<>();
    for (int window = 0; window < 20; window++) {
      int now = window;
      List<Verdict> records =
          IntStream.range(0, 200)
              .mapToObj(
                  place ->
                      Verdict.unknown(
                          about(place, now),
                          Evidence.LOST,
                          place % 50 == 9 ? lost.subList(place, 400).reversed() : lost,
                          true))
              .toList();
      // A shard's routine work comes a few places at a time.
      int step = window == 0 ? 200 : 10;
      for (int from = 0; from < 200; from += step) {
        ledger.append(records.subList(from, from + step), 0);
        twin.append(records.subList(from, from + step), 0);
      }
      twin.restore(new ByteReader(snapshot(twin)));
      written.addAll(records);
    }
    assertThat(twin.extent()).isEqualTo(ledger.extent());
    assertThat(ledger.sizeBytes() / ledger.records()).isLessThan(150);

    ledger.append(List.of(Verdict.clear(about(7, 20), false)), 0);
    written.add(Verdict.clear(about(7, 20), false));
    ledger.restore(new ByteReader(snapshot(ledger)));
    assertThat(feed(ledger, 0)).isEqualTo(written);
    assertThat(feed(ledger, 333)).isEqualTo(written.subList(333, written.size()));
    for (int place : List.of(7, 8)) {
      Verdict.Subject all = new Verdict.Subject(0, place, 0, 200_000);
      assertThat(ledger.settled(all).get())
          .containsExactly(Verdict.unknown(all, Evidence.LOST, lost, true));
    }
  }

  @Test
  void aPageOfShortListsDoesNotReadTheirLongBaseForEach() {
    Ledger ledger = ledgers.getFirst();
    List<Missing> fleet =
        IntStream.range(0, 10_000)
            .mapToObj(agent -> new Missing(agent, 1, 1, World.START_MS, Missing.Cause.SILENT))
            .toList();
    List<Verdict> written = new ArrayList<>();
    for (int place = 0; place < 1000; place++) {
      List<Missing> blockers = place == 0 ? fleet : fleet.subList(place, place + 20);
      written.add(Verdict.unknown(about(place, 0), Evidence.INCOMPLETE, blockers, false));
      ledger.append(List.of(written.getLast()), 0);
    }

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    List<Verdict> read = feed(ledger, 0);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100 << 20);
    assertThat(read).isEqualTo(written);
  }

  @Test
  void theFeedAndEachPlaceReadBackAsWritten() {
    Ledger ledger = ledgers.getFirst();
    List<Verdict> written = fill(ledger, 1);
    ledger.restore(new ByteReader(snapshot(ledger)));
    assertThat(feed(ledger, 0)).isEqualTo(written);
    assertThat(feed(ledger, 33_333)).isEqualTo(written.subList(33_333, written.size()));
    for (long fromMs : List.of(0L, 2_000_000L)) {
      assertThat(
              windows(
                  ledger.settled(new Verdict.Subject(0, 5, fromMs, Long.MAX_VALUE)).get(), fromMs))
          .isEqualTo(
              windows(
                  written.stream()
                      .filter(record -> record.place() == 5 && record.settled())
                      .toList(),
                  fromMs));
    }
  }

  @Test
  void aSnapshotLeavesOutWhatIsAppendedWhileItIsEncoded() {
    Ledger ledger = ledgers.getFirst();
    fill(ledger, 1);
    byte[] then = snapshot(ledger);
    DeferredWriter late = new DeferredWriter();
    ledger.write(late);
    late.advance();
    ledger.append(List.of(Verdict.clear(about(7, 400), false)), 0);
    assertThat(late.toBytes()).isEqualTo(then).isNotEqualTo(snapshot(ledger));
  }

  @Test
  void damageIsNoticedAndRepairedFromPeers() {
    List<Verdict> written = fill(ledgers.get(0), 1);
    fill(ledgers.get(2), 1);
    world.machine(0).disk().flipBit("ledger", "verdicts.ledger", 70_000);
    assertThatThrownBy(() -> feed(ledgers.get(0), 0)).isInstanceOf(DamagedLedgerException.class);
    repairs.get(0).scrub();
    world.runFor(2000);
    assertThat(feed(ledgers.get(0), 0)).isEqualTo(written);
  }

  @Test
  void anotherHistoryIsReplacedAndCompletionWaitsForIt() {
    List<Verdict> written = fill(ledgers.get(0), 1);
    fill(ledgers.get(1), 2);
    ledgers.get(1).restore(new ByteReader(snapshot(ledgers.get(0))));
    world.network().isolate(0);
    CompletableFuture<Boolean> complete = new CompletableFuture<>();
    repairs.get(1).complete(() -> complete.complete(true));
    assertThat(world.runUntil(complete::isDone, 5000)).isFalse();
    world.network().heal();
    assertThat(world.runUntil(complete::isDone, 5000)).isTrue();
    assertThat(feed(ledgers.get(1), 0)).isEqualTo(written);
  }

  @Test
  void aStartReadsOnlyTheEndOfALongLedgerAndTheRestIsRepairedAfterwards() {
    long first = archive(ledgers.get(0), 1);
    archive(ledgers.get(2), 1);
    repairs.get(0).scrub();
    world.runFor(2000);
    world.machine(0).disk().flipBit("ledger", "verdicts.ledger", 100);
    world.network().isolate(0);

    assertThat(completes(0)).isTrue();
    assertThat(repairs.get(0).isVerified()).isFalse();
    assertThatThrownBy(() -> ledgers.get(0).archived(first))
        .isInstanceOf(DamagedLedgerException.class);
    world.network().heal();
    world.runFor(3000);
    assertThat(ledgers.get(0).archived(first)).startsWith(1);
    assertThat(repairs.get(0).isVerified()).isTrue();
  }

  @Test
  void damageSinceTheStartFailsOneReadingThrough() {
    archive(ledgers.get(0), 1);
    archive(ledgers.get(2), 1);
    repairs.get(0).scrub();
    world.runFor(2000);
    world.machine(0).disk().flipBit("ledger", "verdicts.ledger", 100);
    List<Boolean> wasWhole = new ArrayList<>();

    for (int reading = 0; reading < 2; reading++) {
      repairs.get(0).readThrough(wasWhole::add);
      world.runFor(5000);
    }

    assertThat(wasWhole).containsExactly(false, true);
  }

  @Test
  void aLongLedgerOfAnotherHistoryIsReplacedThoughItWasChecked() {
    long first = archive(ledgers.get(0), 1);
    archive(ledgers.get(1), 2);
    repairs.get(1).scrub();
    world.runFor(2000);
    ledgers.get(1).restore(new ByteReader(snapshot(ledgers.get(0))));

    assertThat(completes(1)).isTrue();
    assertThat(ledgers.get(1).archived(first)).startsWith(1);
  }

  @Test
  void aLongLedgerIsFetchedAtTheSpeedOfASlowLink() {
    long first = archive(ledgers.get(0), 1);
    ledgers.get(1).restore(new ByteReader(snapshot(ledgers.get(0))));
    world.network().throttle(1, 250_000);
    CompletableFuture<Boolean> complete = new CompletableFuture<>();

    repairs.get(1).complete(() -> complete.complete(true));

    assertThat(world.runUntil(complete::isDone, 1500 * ledgers.get(0).sizeBytes() / 250_000))
        .isTrue();
    assertThat(ledgers.get(1).archived(first)).startsWith(1);
  }

  @Test
  void aCheckedLedgerThatHasBeenCutShortIsFetchedBeforeItServes() {
    archive(ledgers.get(0), 1);
    repairs.get(0).scrub();
    world.runFor(2000);
    world.machine(0).host().disk("ledger").open("verdicts.ledger").truncate(1000);

    assertThat(completes(0)).isFalse();
  }

  private boolean completes(int node) {
    CompletableFuture<Boolean> complete = new CompletableFuture<>();
    repairs.get(node).complete(() -> complete.complete(true));
    return world.runUntil(complete::isDone, 10_000);
  }

  /** Appends 20 MB of pages that begin with the byte, and returns the first one's address. */
  private static long archive(Ledger ledger, int mark) {
    long first = ledger.sizeBytes();
    byte[] page = new byte[500_000];
    page[0] = (byte) mark;
    for (int count = 0; count < 40; count++) {
      ledger.append(page);
    }
    ledger.append(List.of(), 0);
    return first;
  }

  private static List<Verdict> fill(Ledger ledger, long seed) {
    Random random = new Random(seed);
    List<Verdict> written = new ArrayList<>();
    for (int window = 0; window < 300; window++) {
      List<Verdict> batch = new ArrayList<>();
      for (int place = 0; place < PLACES; place++) {
        Verdict.Subject about = about(place, window);
        List<Missing> missing =
            List.of(new Missing(random.nextInt(5), 1, Missing.OPEN, 0, Missing.Cause.SILENT));
        batch.add(
            switch (random.nextInt(8)) {
              case 0 -> Verdict.unknown(about, Evidence.INCOMPLETE, missing, random.nextBoolean());
              case 1 -> Verdict.unknown(about, Evidence.LOST, missing, true);
              case 2, 3 ->
                  Verdict.violation(
                      about,
                      Evidence.COMPLETE,
                      List.of(new EventRange(1, 2, 2 + random.nextInt(2))),
                      List.of());
              case 4 -> Verdict.clear(about, true);
              default -> Verdict.clear(about, false);
            });
      }
      ledger.append(batch, 0);
      written.addAll(batch);
    }
    return written;
  }

  private static Verdict.Subject about(int place, int window) {
    return new Verdict.Subject(0, place, window * 10_000L, (window + 1) * 10_000L);
  }

  private static byte[] snapshot(Ledger ledger) {
    DeferredWriter out = new DeferredWriter();
    ledger.write(out);
    return out.toBytes();
  }

  private static List<Verdict> feed(Ledger ledger, long from) {
    List<Verdict> records = new ArrayList<>();
    for (long position = from; position < ledger.records(); ) {
      for (FeedBlock block : ledger.feedFrom(position).get()) {
        records.addAll(
            block.records().subList((int) (position - block.firstPosition()), block.count()));
        position = block.endPosition();
      }
    }
    return records;
  }

  private static Map<Long, Verdict> windows(List<Verdict> records, long fromMs) {
    Map<Long, Verdict> windows = new TreeMap<>();
    for (Verdict record : records) {
      for (long timeMs = Math.max(fromMs, record.fromMs());
          timeMs < record.toMs();
          timeMs += 10_000) {
        windows.put(timeMs, record.over(timeMs, timeMs + 10_000, record.events()));
      }
    }
    return windows;
  }
}
