package jigsaw.host.sim;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Changes to a file or a folder that the process sees and the disk may not have yet. */
final class Unsynced<C> {
  private static final class Pending<C> {
    final C change;
    long madeAtMicros;
    long durableAtMicros = Long.MAX_VALUE;

    Pending(C change, long madeAtMicros) {
      this.change = change;
      this.madeAtMicros = madeAtMicros;
    }
  }

  private final World world;
  private final Consumer<C> store;
  private final ArrayDeque<Pending<C>> pending = new ArrayDeque<>();

  Unsynced(World world, Consumer<C> store) {
    this.world = world;
    this.store = store;
  }

  void add(C change) {
    pending.add(new Pending<>(change, world.nowMicros()));
  }

  /** A sync of everything so far ends at the running task's time. */
  void synced() {
    for (Pending<C> p : pending) {
      // Another task may have run ahead, and made changes that this sync ends too early to cover.
      if (p.madeAtMicros <= world.nowMicros()) {
        p.durableAtMicros = Math.min(p.durableAtMicros, world.nowMicros());
      }
    }
    settle(world.stepMicros());
  }

  /** A sync failed, and the kernel now takes the changes for stored. */
  void forget() {
    pending.removeIf(p -> p.durableAtMicros == Long.MAX_VALUE);
  }

  /** The process stops now. Returns the changes that it lived to make and that are not durable. */
  List<C> interrupt() {
    settle(world.nowMicros());
    pending.removeIf(p -> p.madeAtMicros > world.nowMicros());
    for (Pending<C> p : pending) {
      p.durableAtMicros = Long.MAX_VALUE;
      // A task that ran ahead may fail, and the next process start before that time. Its syncs
      // cover it.
      p.madeAtMicros = Math.min(p.madeAtMicros, world.stepMicros());
    }
    return pending.stream().map(p -> p.change).toList();
  }

  /** Keeps none, all, a prefix or a scattering of the changes; {@code tear} may keep a part. */
  void losePower(RandomGenerator random, Consumer<C> tear) {
    List<C> changes = interrupt();
    pending.clear();
    if (changes.isEmpty()) {
      return;
    }
    switch (random.nextInt(4)) {
      case 0 -> {}
      case 1 -> changes.forEach(store);
      case 2 -> {
        int whole = random.nextInt(changes.size());
        changes.subList(0, whole).forEach(store);
        tear.accept(changes.get(whole));
      }
      default -> changes.forEach(change -> (random.nextBoolean() ? store : tear).accept(change));
    }
  }

  void settle(long throughMicros) {
    pending.stream()
        .filter(p -> p.durableAtMicros <= throughMicros)
        .forEach(p -> store.accept(p.change));
    pending.removeIf(p -> p.durableAtMicros <= throughMicros);
  }
}
