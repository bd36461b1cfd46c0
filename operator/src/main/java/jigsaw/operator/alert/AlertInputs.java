package jigsaw.operator.alert;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import jigsaw.core.spec.Mission;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentAcknowledgements;
import jigsaw.operator.incident.ToDo;

/**
 * What a node has to tell at one moment.
 *
 * @param incidents newest first
 * @param nodes by name, since when each has not served, or 0 if it does. One that has not been
 *     watched long enough is left out
 * @param shards the same for each shard, by number, and whether it decides
 * @param regions the same for the other regions that this one watches, and whether they answer
 * @param loneNode this node's name if it may be cut off, so that the others only seem down; or
 *     empty
 * @param judging whether some shard is heard, and may decide
 * @param doubtSinceMs since when a restore keeps the cluster from deciding, or 0
 * @param routes all that its region serves
 */
record AlertInputs(
    List<Incident> incidents,
    Supplier<List<ToDo>> toDo,
    IncidentAcknowledgements acknowledgements,
    Map<String, Long> nodes,
    Map<Integer, Long> shards,
    Map<String, Long> regions,
    String loneNode,
    List<Integer> unheardShards,
    boolean judging,
    long doubtSinceMs,
    SendersHistory history,
    List<AlertRoute> routes,
    Mission mission,
    NearWatch.Seen near,
    long nowMs) {
  boolean judgesAll() {
    return judging && unheardShards.isEmpty();
  }
}
