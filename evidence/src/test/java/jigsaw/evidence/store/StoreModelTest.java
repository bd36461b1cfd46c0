package jigsaw.evidence.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.FileName;
import org.junit.jupiter.api.Test;

/** Compares the store with plain maps, through compactions, merges and restarts. */
class StoreModelTest {
  private static final int AGENTS = 3;
  private static final int SEQS = 2_000;
  private static final int WINDOWS = 100;

  @Test
  void readsAgreeWithAModelUnderAnyOrderOfArrival() {
    for (int seed = 0; seed < 12; seed++) {
      StoreRig rig = new StoreRig(seed, 1024 << (seed % 4 * 2));
      Random random = new Random(seed);
      List<Model> models = IntStream.range(0, AGENTS).mapToObj(Model::new).toList();
      for (int step = 0; step < 1_200; step++) {
        Model model = models.get(random.nextInt(AGENTS));
        model.change(rig.store(), random);
        if (random.nextInt(3) == 0) {
          rig.sync();
        }
        if (random.nextInt(150) == 0) {
          rig.sync();
          rig.machine.restart();
        }
        if (random.nextInt(25) == 0) {
          model.check(rig, random);
        }
      }
      assertThat(rig.reportedLost).isEmpty();
    }
  }

  @Test
  void manyGenerationsShareFewIndexesAndJournals() {
    StoreRig rig = new StoreRig(1, 1024);
    rig.fill(2, 1, 20_000);

    assertThat(rig.files(FileName.SEGMENT)).hasSizeGreaterThan(200);
    assertThat(rig.files(FileName.INDEX)).hasSizeLessThanOrEqualTo(3 * 7);
    assertThat(rig.files(FileName.JOURNAL)).hasSizeLessThanOrEqualTo(3);
    assertThat(rig.verified(1)).isEqualTo(RangeSet.of(1, 20_000));
  }

  @Test
  void anEventTakesUnderFourBytesWithItsMarkers() {
    StoreRig rig = new StoreRig(1, 128 << 10);
    for (long window = 0; window < 20; window++) {
      rig.fill(20, window * 200 + 1, window * 200 + 200);
      for (int agent = 0; agent < 20; agent++) {
        rig.store().append(Logs.marker(agent, window, window * 200 + 200));
      }
    }
    rig.sync();
    rig.machine.restart();

    assertThat(rig.machine.disk().usedBytes()).isBetween(2L * 20 * 4_000, 4L * 20 * 4_000);
  }

  @Test
  void eachProofIsKeptOnceFromItsFirstDifferenceAndSurvivesACrash() {
    StoreRig rig = new StoreRig(1, 1024);
    rig.fill(1, 1, 100);
    List<Event> other = new ArrayList<>(Logs.batch(0, 1, 49).events());
    other.addAll(Logs.otherAccount(0, 50, 51).events());
    rig.store().keepConflict(Logs.batch(0, 1, 100));
    rig.store().keepConflict(new EventBatch(0, other));
    rig.store().keepConflict(new EventBatch(0, other));
    rig.store().supersede(Logs.otherAccount(0, 7, 7));
    rig.sync();
    rig.machine.restart();

    assertThat(rig.store().conflicts(0))
        .containsExactly(
            new Conflict.OfEvents(Logs.otherAccount(0, 50, 51)),
            new Conflict.OfEvents(Logs.batch(0, 7, 7)));
    for (int window = 0; window < 50; window++) {
      rig.store().keepConflict(Logs.marker(0, window, 3));
    }
    assertThat(rig.store().conflicts(0)).hasSize(4);
  }

  private static final class Model {
    private final int agent;
    private final NavigableMap<Long, Event> events = new TreeMap<>();
    private final NavigableMap<Long, Long> lastSeqByWindow = new TreeMap<>();

    Model(int agent) {
      this.agent = agent;
    }

    void change(EvidenceStore store, Random random) {
      long first = 1L + random.nextInt(SEQS);
      long last = first + random.nextInt(random.nextInt(100) == 0 ? 900 : 8);
      Marker marker = Logs.marker(agent, random.nextInt(WINDOWS), first);
      int choice = random.nextInt(20);
      if (choice == 0 && agent == 0) {
        EventBatch durable = Logs.otherAccount(agent, first, last);
        store.supersede(durable);
        durable.events().forEach(event -> events.put(event.seq(), event));
      } else if (choice == 1 && agent == 0) {
        store.supersede(marker);
        lastSeqByWindow.put(marker.window(), marker.lastSeq());
      } else if (choice < 6) {
        store.append(marker);
        lastSeqByWindow.putIfAbsent(marker.window(), marker.lastSeq());
      } else {
        EventBatch batch = Logs.batch(agent, first, last);
        store.append(batch);
        batch.events().forEach(event -> events.putIfAbsent(event.seq(), event));
      }
    }

    void check(StoreRig rig, Random random) {
      assertThat(rig.readAll(agent)).isEqualTo(events);

      long fromMs = Logs.START_MS + random.nextInt(SEQS) * Logs.STEP_MS;
      long toMs = fromMs + random.nextInt(20_000);
      Map<Long, Event> scanned = new TreeMap<>();
      rig.store()
          .scan(
              agent,
              fromMs,
              toMs,
              batch -> batch.events().forEach(e -> assertThat(scanned.put(e.seq(), e)).isNull()));
      assertThat(events.entrySet().containsAll(scanned.entrySet())).isTrue();
      assertThat(events.values())
          .filteredOn(event -> event.timeMs() >= fromMs && event.timeMs() < toMs)
          .allMatch(event -> scanned.containsKey(event.seq()));

      long from = random.nextInt(WINDOWS);
      assertThat(rig.store().markers(agent, from, from + 30))
          .extracting(marker -> Map.entry(marker.window(), marker.lastSeq()))
          .containsExactlyElementsOf(
              lastSeqByWindow.subMap(from, true, from + 30, true).entrySet());
    }
  }
}
