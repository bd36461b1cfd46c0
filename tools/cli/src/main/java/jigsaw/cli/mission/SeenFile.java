package jigsaw.cli.mission;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.MissionItems;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.mission.ItemDigests;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.net.FileDisk;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a folder's mission files said when they were last exported or applied. Whatever they say
 * otherwise now is their author's edit. It lies beside them, so that it goes with every copy.
 *
 * @param seen each item's digest
 * @param applied the folder's latest orders, oldest first. A restore may undo them, and so may the
 *     cancelling of a plan
 */
record SeenFile(Map<MissionItem, List<String>> seen, List<SeenFile.Applied> applied) {
  static final String NAME = "mission.seen";
  private static final List<String> ABSENT = List.of(MissionItems.ABSENT);
  private static final int MOST_APPLIED = 100;

  /**
   * One order, with what each item that it edited was before.
   *
   * @param plans those that it made, until they are known to have been carried out
   */
  record Applied(
      long history,
      long atMs,
      Map<MissionItem, List<String>> replaced,
      List<PlanFates.Plan> plans) {}

  List<PlanFates.Plan> plans() {
    return applied.stream().flatMap(order -> order.plans.stream()).toList();
  }

  SeenFile withoutPlans(Set<PlanFates.Plan> carriedOut) {
    return new SeenFile(
        seen,
        applied.stream()
            .map(
                order ->
                    new Applied(
                        order.history,
                        order.atMs,
                        order.replaced,
                        order.plans.stream().filter(plan -> !carriedOut.contains(plan)).toList()))
            .toList());
  }

  static SeenFile of(Mission stated) {
    MissionItems items = MissionItems.of(stated);
    Map<MissionItem, List<String>> seen = new LinkedHashMap<>();
    items.items().forEach(item -> seen.put(item, List.of(items.digest(item))));
    return new SeenFile(seen, List.of());
  }

  /** Empty if there is none, or if it was written for another cluster or for another export. */
  static Optional<SeenFile> beside(Path missionFile, String cluster, int version) {
    return beside(
        missionFile,
        json ->
            json.path("cluster").asString("").equals(cluster)
                && json.path("version").asInt(0) == version);
  }

  /**
   * For a command that has no cluster to ask: picks the rules that were not so when the files were
   * last exported or applied.
   */
  static Predicate<RuleSpec> newRulesOf(Path missionFile) {
    return rule ->
        beside(missionFile, _ -> true)
            .map(file -> file.seen.getOrDefault(MissionItem.ofRule(rule.name()), ABSENT))
            .filter(digests -> digests.contains(MissionItems.digestOf(rule)))
            .isEmpty();
  }

  private static Optional<SeenFile> beside(Path missionFile, Predicate<JsonNode> isMeant) {
    Path file = missionFile.resolveSibling(NAME);
    try {
      if (!Files.exists(file)) {
        return Optional.empty();
      }
      JsonNode json = Json.MAPPER.readTree(Files.readAllBytes(file));
      return isMeant.test(json)
          ? Optional.of(
              new SeenFile(
                  ItemDigests.read(json.path("seen")),
                  json.path("applied").valueStream().map(SeenFile::readApplied).toList()))
          : Optional.empty();
    } catch (IOException e) {
      throw InputException.of(file.toString(), e);
    } catch (JacksonException | IllegalArgumentException _) {
      throw new InputException(file.toString(), 0, "is damaged; delete it, or export again");
    }
  }

  /** The files are still good without it, so a folder that cannot be written costs only a note. */
  void writeBeside(Path missionFile, String cluster, int version) {
    ObjectNode json = Json.MAPPER.createObjectNode().put("cluster", cluster);
    json.put("version", version).set("seen", ItemDigests.write(seen));
    ArrayNode orders = json.putArray("applied");
    for (Applied order : applied) {
      ObjectNode one = orders.addObject().put("history", order.history).put("at", order.atMs);
      one.set("replaced", ItemDigests.write(order.replaced));
      for (PlanFates.Plan plan : order.plans) {
        one.withArrayProperty("plans")
            .addObject()
            .put("region", plan.region())
            .put("plan", plan.number());
      }
    }
    Path folder = Objects.requireNonNull(missionFile.toAbsolutePath().getParent());
    try {
      new FileDisk(folder).replace(NAME, Json.MAPPER.writeValueAsBytes(json));
    } catch (UncheckedIOException _) {
      System.err.printf(
          "note: %s cannot be written, so export the mission before the next change%n",
          folder.resolve(NAME));
    }
  }

  /**
   * For the order: what each item was that the files have edited. An edit that has been applied is
   * none any more, unless its order may be lost.
   */
  Map<MissionItem, List<String>> editedBy(Mission stated, Predicate<Applied> mayBeLost) {
    MissionItems items = MissionItems.of(stated);
    List<Applied> lost = applied.stream().filter(mayBeLost).toList();
    Map<MissionItem, List<String>> edited = new LinkedHashMap<>();
    Stream.of(items.items(), seen.keySet())
        .flatMap(Set::stream)
        .forEach(item -> edited.put(item, seen.getOrDefault(item, ABSENT)));
    for (Applied order : lost) {
      order.replaced.forEach(
          (item, was) ->
              edited.put(
                  item,
                  Stream.concat(was.stream(), edited.getOrDefault(item, ABSENT).stream())
                      .distinct()
                      .toList()));
    }
    edited.entrySet().removeIf(one -> one.getValue().equals(List.of(items.digest(one.getKey()))));
    return edited;
  }

  /** Once the files have been applied, in an order that stands for any that may have been lost. */
  SeenFile after(
      Mission stated,
      Predicate<Applied> mayBeLost,
      long history,
      long atMs,
      List<PlanFates.Plan> plans) {
    List<Applied> all = new ArrayList<>(applied.stream().filter(mayBeLost.negate()).toList());
    all.add(new Applied(history, atMs, editedBy(stated, mayBeLost), plans));
    return new SeenFile(
        of(stated).seen, all.stream().skip(Math.max(0, all.size() - MOST_APPLIED)).toList());
  }

  private static Applied readApplied(JsonNode json) {
    return new Applied(
        json.required("history").asLong(),
        json.required("at").asLong(),
        ItemDigests.read(json.path("replaced")),
        json.path("plans")
            .valueStream()
            .map(
                one ->
                    new PlanFates.Plan(
                        one.required("region").asString(), one.required("plan").asLong()))
            .toList());
  }
}
