package jigsaw.evidence.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.RangeSet;
import jigsaw.host.Disk;
import jigsaw.host.Loop;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import org.jspecify.annotations.Nullable;

/** A store with tiny generations on a simulated machine. */
public final class StoreRig {
  public static final String FOLDER = "stripe-0";
  public static final long SCRUB_MS = 60_000;

  public final World world;
  public final Machine machine;
  public final Map<Integer, RangeSet> reportedLost = new TreeMap<>();
  private @Nullable EvidenceStore store;
  private @Nullable Loop loop;

  public StoreRig(long seed, int generationBytes) {
    world = new World(seed);
    machine = world.addMachine();
    StoreSettings settings = new StoreSettings(generationBytes, SCRUB_MS * 1000);
    machine.boot(
        host -> {
          loop = host.newLoop("stripe");
          store = DiskStore.open(host, loop, FOLDER, settings);
          store.onDamage((agent, events, windows) -> lost(agent).addAll(events));
        });
  }

  public EvidenceStore store() {
    return Objects.requireNonNull(store);
  }

  Loop loop() {
    return Objects.requireNonNull(loop);
  }

  public RangeSet lost(int agent) {
    return reportedLost.computeIfAbsent(agent, absent -> new RangeSet());
  }

  public Disk disk() {
    return machine.host().disk(FOLDER);
  }

  public List<String> files(String kind) {
    return disk().list().stream().filter(name -> name.startsWith(kind)).toList();
  }

  public void sync() {
    boolean[] synced = {false};
    // A task that waits for the disk runs ahead of the clock, so only a later one is in its time.
    store().sync(() -> loop().execute(() -> synced[0] = true));
    assertThat(world.runUntil(() -> synced[0], 10_000)).isTrue();
  }

  /** Appends the same numbers for each agent, five at a time, and lets compaction finish. */
  public void fill(int agents, long first, long last) {
    for (long seq = first; seq <= last; seq += 5) {
      for (int agent = 0; agent < agents; agent++) {
        store().append(Logs.batch(agent, seq, Math.min(last, seq + 4)));
      }
      sync();
    }
    world.runFor(200);
  }

  /** Every event that can be read, by number. */
  public NavigableMap<Long, Event> readAll(int agent) {
    NavigableMap<Long, Event> events = new TreeMap<>();
    RangeSet held = store().heldEvents(agent);
    for (long seq = held.nextPresent(1); seq != Long.MAX_VALUE; ) {
      EventBatch batch = store().read(agent, seq, Long.MAX_VALUE - 1);
      if (batch == null) {
        assertThat(held.contains(seq)).as("an unreadable event stays held").isFalse();
      } else {
        assertThat(batch.firstSeq()).isEqualTo(seq);
        batch.events().forEach(event -> events.put(event.seq(), event));
        seq = batch.lastSeq();
      }
      seq = held.nextPresent(seq + 1);
    }
    return events;
  }

  /** Checks that whatever reads back is what {@link Logs} wrote, and returns its numbers. */
  public RangeSet verified(int agent) {
    RangeSet numbers = new RangeSet();
    readAll(agent)
        .forEach(
            (seq, event) -> {
              assertThat(event).isEqualTo(Logs.event(agent, seq));
              numbers.add(seq, seq);
            });
    assertThat(store().heldEvents(agent)).isEqualTo(numbers);
    return numbers;
  }
}
