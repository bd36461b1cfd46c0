package jigsaw.cli.doctor;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import jigsaw.cli.doctor.Finding.Check;
import jigsaw.core.bytes.Release;
import jigsaw.wire.agent.FromAgent;
import tools.jackson.databind.JsonNode;

/** Says which steps of an upgrade to this command's release are still to be done. */
final class UpgradeChecks {
  private static final int MOST_NAMED = 10;

  private UpgradeChecks() {}

  /** {@code agents} are the rows of the roll call, if the cluster could give all of them. */
  static List<Finding> of(JsonNode status, Optional<List<JsonNode>> agents, Release own) {
    List<Finding> findings = new ArrayList<>();
    findings.add(nodes(new Check("upgrade of nodes", ClusterChecks.CLUSTER), status, own));
    if (agents.isPresent()) {
      findings.add(agents(new Check("upgrade of agents", ClusterChecks.CLUSTER), agents.get()));
      findings.add(refusals(new Check("agents' input", ClusterChecks.CLUSTER), agents.get()));
    } else {
      findings.add(
          new Check("agents", ClusterChecks.CLUSTER)
              .notChecked("a shard or a region does not answer", "Ask again when it is back."));
    }
    status.path("nodes").findValuesAsString("restore_doubt").stream()
        .findFirst()
        .map(
            doubt ->
                new Check("restore", ClusterChecks.CLUSTER)
                    .problem(
                        "nothing is being decided: " + doubt,
                        "Repeat the lost orders, and run 'jigsaw cluster resume'."))
        .ifPresent(findings::add);
    return findings;
  }

  private static Finding nodes(Check check, JsonNode status, Release own) {
    List<JsonNode> all = status.path("nodes").valueStream().toList();
    List<JsonNode> heard = all.stream().filter(node -> node.has("process")).toList();
    List<String> newer = names(heard, "node", node -> newestFormat(node) > own.newestFormat());
    if (!newer.isEmpty()) {
      return check.warning(
          "these nodes have a later release than this command: " + listed(newer),
          "Install that release here too, and ask again.");
    }
    List<String> other =
        names(
            heard,
            "node",
            node ->
                newestFormat(node) < own.newestFormat()
                    || !node.path("release").asString("").equals(own.name()));
    if (!other.isEmpty()) {
      return check.warning(
          "these nodes do not run this command's release: " + listed(other),
          "Read the upgrade steps in CHANGELOG.md. Then restart each with this release, one at a time, and run 'jigsaw cluster ready' between them.");
    }
    if (heard.size() < all.size() || heard.isEmpty()) {
      return check.notChecked("not every node has answered", "Ask again when all are up.");
    }
    return heard.stream().anyMatch(node -> node.path("format").asInt(0) < newestFormat(node))
        ? check.warning(
            "all nodes run this release, but some of its features and fixes wait until that is final",
            "Once you are sure that you will not go back, run 'jigsaw cluster finalize'.")
        : check.ok("all run this release, and that is final");
  }

  private static Finding agents(Check check, List<JsonNode> agents) {
    List<JsonNode> serving =
        agents.stream().filter(one -> !one.path("state").asString().equals("retired")).toList();
    List<String> older =
        names(
            serving,
            "agent",
            one -> one.path("protocol").asInt(FromAgent.VERSION) < FromAgent.VERSION);
    if (!older.isEmpty()) {
      return check.warning(
          "these robots run the agent of an earlier release: " + listed(older),
          "Upgrade each robot's agent and its Python or C client together, and keep its spool. Do that after 'cluster finalize'.");
    }
    List<String> untold = names(serving, "agent", one -> !one.has("protocol"));
    return untold.isEmpty()
        ? check.ok("all speak this release's protocol")
        : check.notChecked(
            "no node of this release has heard these robots since it started: " + listed(untold),
            "Ask again once they have connected.");
  }

  /** An agent that is too old never gets a link, so only its refusal tells of it. */
  private static Finding refusals(Check check, List<JsonNode> agents) {
    List<String> refused = names(agents, "agent", one -> !one.path("problems").isEmpty());
    return refused.isEmpty()
        ? check.ok("the nodes have found no fault in any agent's input")
        : check.warning(
            "the nodes have refused some input of these robots: " + listed(refused),
            "'jigsaw agent show NAME' gives the cause, such as an agent that is too old.");
  }

  private static int newestFormat(JsonNode node) {
    return node.path("newest_format").asInt(0);
  }

  private static List<String> names(List<JsonNode> rows, String field, Predicate<JsonNode> chosen) {
    return rows.stream().filter(chosen).map(row -> row.path(field).asString()).toList();
  }

  static String listed(List<String> names) {
    int more = names.size() - MOST_NAMED;
    return more <= 0
        ? String.join(", ", names)
        : String.join(", ", names.subList(0, MOST_NAMED)) + " and " + more + " more";
  }
}
