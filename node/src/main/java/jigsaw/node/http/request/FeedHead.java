package jigsaw.node.http.request;

import java.util.ArrayList;
import java.util.List;
import jigsaw.client.ClusterClient;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.shard.answer.UnavailableException;
import jigsaw.wire.Cursor;
import tools.jackson.databind.node.ObjectNode;

/**
 * The place in the feed after every record that has been shown.
 *
 * @param unavailableShards for these the cursor has the last position that this node knows, so a
 *     reader misses nothing when they return, and may get some earlier records too
 */
public record FeedHead(Cursor cursor, List<Integer> unavailableShards) {
  /** Fails with 503 if no shard answers, since another node may do better. */
  public static FeedHead of(List<MissionStatus.Shard> shards, Cursor known) {
    Cursor cursor = known;
    List<Integer> unavailable = new ArrayList<>();
    for (MissionStatus.Shard shard : shards) {
      if (shard.available()) {
        cursor = cursor.with(shard.shard(), shard.records());
      } else {
        unavailable.add(shard.shard());
      }
    }
    requireAny(unavailable, shards.size());
    return new FeedHead(cursor, unavailable);
  }

  public static void requireAny(List<Integer> unavailableShards, int shardCount) {
    if (unavailableShards.size() == shardCount) {
      throw ApiException.of(new UnavailableException(unavailableShards.getFirst()));
    }
  }

  /** Says in a document which shards' part it lacks. */
  public static ObjectNode marking(ObjectNode document, List<Integer> unavailableShards) {
    unavailableShards.forEach(document.putArray(ClusterClient.UNAVAILABLE_SHARDS)::add);
    return document;
  }
}
