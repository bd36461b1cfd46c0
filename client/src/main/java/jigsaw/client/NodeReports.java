package jigsaw.client;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import jigsaw.client.reading.Problems;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Roster;
import jigsaw.files.text.Json;
import jigsaw.wire.Placement;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What each node says of itself, joined into a status document. It asks them all at once. */
public final class NodeReports {
  private static final int COPIES = 3;
  private static final String WITHOUT = "holds_all_without";

  /** Gets one node's {@code /v1/node}. */
  public interface Request {
    ObjectNode ask(int node) throws IOException;
  }

  private final List<Placement.Node> placed;
  private final Homes homes;
  private final Roster roster;
  private final Request request;
  private final List<CompletableFuture<ObjectNode>> asked;

  public NodeReports(List<Placement.Node> placed, Homes homes, Roster roster, Request request) {
    this.homes = homes;
    this.placed = placed;
    this.roster = roster;
    this.request = request;
    this.asked =
        IntStream.range(0, placed.size())
            .filter(n -> !placed.get(n).hasDeparted())
            .mapToObj(n -> CompletableFuture.supplyAsync(() -> node(n), Thread::startVirtualThread))
            .toList();
  }

  /** Waits for the answers. */
  public ObjectNode addTo(ObjectNode status) {
    List<ObjectNode> nodes = asked.stream().map(CompletableFuture::join).toList();
    status.set("problems", takeProblems(nodes));
    status.set("short_of_copies", takeShortages(nodes));
    status.set("clock_offsets_ms", takeClocks(nodes));
    markDrained(nodes);
    takeMirrors(nodes).forEach(mirror -> status.withArray("mirrors").add(mirror));
    takeGateways(nodes).forEach(gateway -> status.withArray("gateways").add(gateway));
    markCovered(nodes);
    status.putArray("nodes").addAll(nodes);
    return status;
  }

  private ObjectNode node(int node) {
    try {
      return request.ask(node);
    } catch (IOException | RefusedException e) {
      return Json.MAPPER
          .createObjectNode()
          .put("node", placed.get(node).name())
          .put("state", "unreachable")
          .put(
              "reason",
              e instanceof SocketTimeoutException
                  ? "it gave no answer in time, so it is hung, overloaded or cut off"
                  : String.valueOf(e.getMessage()));
    }
  }

  private static ArrayNode takeProblems(List<ObjectNode> nodes) {
    Problems problems = new Problems();
    for (ObjectNode node : nodes) {
      problems.addFrom(node);
      node.remove("problems");
    }
    return problems.toJson();
  }

  /** A squad has no more copies than its best replica counts, nor than there are that answer. */
  private ArrayNode takeShortages(List<ObjectNode> nodes) {
    Map<String, List<Integer>> counts = new HashMap<>();
    for (ObjectNode node : nodes) {
      for (JsonNode squad : node.path("squads")) {
        counts
            .computeIfAbsent(squad.path("squad").asString(), name -> new ArrayList<>())
            .add(squad.path("copies").asInt());
      }
      node.remove("squads");
    }
    ArrayNode shortages = Json.MAPPER.createArrayNode();
    for (int squad = 0; squad < roster.squadCount(); squad++) {
      List<Integer> counted = counts.getOrDefault(roster.squadName(squad), List.of());
      int copies = counted.isEmpty() ? 0 : Math.min(counted.size(), Collections.max(counted));
      if (copies < COPIES && !homes.isGuestSquad(roster.squadName(squad))) {
        shortages.addObject().put("squad", roster.squadName(squad)).put("copies", copies);
      }
    }
    return shortages;
  }

  /** One for each region. A node that has just started knows less than the others. */
  private static Collection<JsonNode> takeMirrors(List<ObjectNode> nodes) {
    Map<String, JsonNode> mirrors = new LinkedHashMap<>();
    for (ObjectNode node : nodes) {
      JsonNode told = node.remove("mirror");
      if (told != null) {
        mirrors.merge(
            told.path("region").asString(),
            told,
            BinaryOperator.maxBy(
                Comparator.comparing(mirror -> mirror.path("through").asString(""))));
      }
    }
    return mirrors.values();
  }

  /** One for each gateway and region, from the node that has heard it last. */
  private static Collection<JsonNode> takeGateways(List<ObjectNode> nodes) {
    Map<List<JsonNode>, JsonNode> gateways = new LinkedHashMap<>();
    for (ObjectNode node : nodes) {
      for (JsonNode row : node.path("gateways")) {
        gateways.merge(
            List.of(row.path("gateway"), row.path("region")),
            row,
            BinaryOperator.maxBy(
                Comparator.comparingLong(one -> one.path("reported_ms").asLong(0))));
      }
      node.remove("gateways");
    }
    return gateways.values();
  }

  /** Transit makes a clock look slow, so the largest offset is the truest. */
  private static ObjectNode takeClocks(List<ObjectNode> nodes) {
    Map<String, Long> offsets = new TreeMap<>();
    for (ObjectNode node : nodes) {
      node.path("clock_offsets_ms")
          .forEachEntry((agent, ms) -> offsets.merge(agent, ms.asLong(), Math::max));
      node.remove("clock_offsets_ms");
    }
    ObjectNode clocks = Json.MAPPER.createObjectNode();
    offsets.forEach(clocks::put);
    return clocks;
  }

  /** For each node that is down, whether all that share work with it can do without its disk. */
  private static void markCovered(List<ObjectNode> nodes) {
    List<ObjectNode> down = nodes.stream().filter(node -> node.has("reason")).toList();
    boolean allSpoke = nodes.stream().allMatch(node -> node.has(WITHOUT) || node.has("reason"));
    for (ObjectNode node : down) {
      List<JsonNode> words =
          nodes.stream()
              .map(other -> other.path(WITHOUT).path(node.path("node").asString()))
              .filter(JsonNode::isBoolean)
              .toList();
      if (!words.isEmpty()) {
        node.put(
            "others_hold_all",
            allSpoke && words.size() >= COPIES - 1 && words.stream().allMatch(JsonNode::asBoolean));
      }
    }
    nodes.forEach(node -> node.remove(WITHOUT));
  }

  private static void markDrained(List<ObjectNode> nodes) {
    List<JsonNode> drained =
        nodes.stream().flatMap(node -> node.path("drained").valueStream()).toList();
    nodes.forEach(node -> node.put("drained", drained.contains(node.path("node"))));
  }
}
