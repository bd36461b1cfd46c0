package jigsaw.swarm.bench;

import java.time.Duration;
import jigsaw.client.ClusterFolder;
import jigsaw.client.RefusedException;
import jigsaw.client.RegionSearch;
import jigsaw.client.admin.AdminClient;
import jigsaw.files.text.Json;

/** The orders that an operator gives when a region's machines are gone. */
final class LostRegion {
  private static final String WHO = "the benchmark";
  private static final int TRIES = 60;

  private LostRegion() {}

  /** Returns a line that says how long it took. */
  static String takeOver(ClusterFolder folder, int region) throws InterruptedException {
    ClusterFolder lost = folder.parts().get(region);
    AdminClient partner =
        new AdminClient(
            folder.region(lost.latestRegionMap().region(lost.region()).orElseThrow().partner()));
    long orderedMs = order(partner, lost.region());
    RegionSearch.awaitTakenOver(lost, Duration.ofMinutes(2));
    long servingMs = System.currentTimeMillis();
    new AdminClient(lost)
        .commit("restore-resume", Json.MAPPER.createObjectNode(), WHO, "no order was lost");
    return "%s served again %d ms after the order".formatted(lost.region(), servingMs - orderedMs);
  }

  /** It is refused while the region answers, and others may be late in destroying its machines. */
  private static long order(AdminClient partner, String lost) throws InterruptedException {
    for (int tries = 1; ; tries++) {
      long orderedMs = System.currentTimeMillis();
      try {
        partner.commit("take-over", Json.MAPPER.createObjectNode().put("lost", lost), WHO, "lost");
        return orderedMs;
      } catch (RefusedException e) {
        if (tries == TRIES) {
          throw e;
        }
        Thread.sleep(1000);
      }
    }
  }
}
