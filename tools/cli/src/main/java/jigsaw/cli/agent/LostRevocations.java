package jigsaw.cli.agent;

import java.util.List;
import java.util.Optional;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.folder.GivenRevocation;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Times;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The revocations since the backup, while a restore is in doubt. The cluster repeats them by
 * itself, with the keys that the robots have, so an order that is given again must make no new key.
 */
record LostRevocations(List<GivenRevocation> all) {
  static LostRevocations of(ClusterFolder folder) {
    List<GivenRevocation> given = folder.givenRevocations();
    if (given.isEmpty()) {
      return new LostRevocations(given);
    }
    JsonNode since = ClusterClient.connect(folder).document("node").path("restore_doubt_since");
    long sinceMs = since.isMissingNode() ? Long.MAX_VALUE : Times.parse(since.asString());
    return new LostRevocations(given.stream().filter(one -> one.atMs() > sinceMs).toList());
  }

  boolean concern(String agent) {
    return !of(agent).isEmpty();
  }

  /**
   * The revocation that this order repeats, or none if it is about another theft.
   *
   * @param relative whether its time was given as a distance from now, which has moved
   * @param key the new one, if the order names it
   * @throws InputException if it could be either
   */
  Optional<GivenRevocation> repeatedBy(
      String agent, long stolenMs, boolean relative, @Nullable String key) {
    List<GivenRevocation> lost = of(agent);
    Optional<GivenRevocation> same =
        lost.stream()
            .filter(one -> key == null ? one.stolenMs() == stolenMs : one.key().equals(key))
            .findFirst();
    if (same.isPresent() || lost.isEmpty() || key != null) {
      return same;
    }
    GivenRevocation last = lost.getLast();
    if (!relative && stolenMs >= last.atMs()) {
      return Optional.empty();
    }
    throw new InputException(
        "--stolen",
        0,
        ("%s got a new key at %s, since the backup. To give that order again, use --stolen %s."
                + " If the new key has been stolen too, use --stolen %2$s or a later date")
            .formatted(agent, Times.format(last.atMs()), Times.format(last.stolenMs())));
  }

  private List<GivenRevocation> of(String agent) {
    return all.stream().filter(one -> one.agent().equals(agent)).toList();
  }
}
