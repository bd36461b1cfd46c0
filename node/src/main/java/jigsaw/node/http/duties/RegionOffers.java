package jigsaw.node.http.duties;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.node.http.request.KnownRegions;

/**
 * Offers something of this region's to each other one, whenever it changes and until it is taken.
 * Every node does so, since any may be the only one whose link works.
 */
final class RegionOffers {
  private static final Duration LOOK_EVERY = Duration.ofMillis(200);

  /** A region that has been restored may have forgotten what it took. */
  private static final int LOOKS_BETWEEN_REPEATS = 50;

  private RegionOffers() {}

  /**
   * Runs until the thread is interrupted.
   *
   * @param state what there is to offer now, if anything
   * @param offerTo takes a region, blocks, and throws if it has not taken the offer
   */
  static <T> void keepOffering(
      KnownRegions known, Supplier<Optional<T>> state, Consumer<String> offerTo)
      throws InterruptedException {
    Map<String, T> offered = new ConcurrentHashMap<>();
    for (long look = 0; ; look++) {
      Thread.sleep(LOOK_EVERY);
      if (look % LOOKS_BETWEEN_REPEATS == 0) {
        offered.clear();
      }
      Optional<T> own = state.get();
      for (String region : known.others()) {
        if (own.isPresent() && !own.get().equals(offered.put(region, own.get()))) {
          var _ =
              CompletableFuture.runAsync(() -> offerTo.accept(region), Thread::startVirtualThread)
                  .whenComplete(
                      (_, failure) -> {
                        if (failure != null) {
                          offered.remove(region, own.get());
                        }
                      });
        }
      }
    }
  }
}
