package jigsaw.cli.cluster;

import java.time.Duration;
import java.util.List;
import jigsaw.cli.io.OrderOptions;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterFolder;
import jigsaw.client.NewRegions;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.client.reading.Polling;
import jigsaw.control.placement.Duties;
import jigsaw.files.text.Json;
import jigsaw.node.roles.RevocationGuard;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The stand-ins that a stolen node runs. They must be shut out before any new token is made. */
final class HostedStandIns {
  private static final Duration NEWS_PATIENCE = Duration.ofSeconds(10);

  private HostedStandIns() {}

  /**
   * Revokes each in its own region, which knows whether it can do without. Orders then go to the
   * host's region again.
   *
   * @param acceptLoss also pass over a region that is away or refuses. It revokes its stand-in once
   *     it can
   */
  static void revoke(OrderOptions order, String host, boolean acceptLoss) {
    ClusterFolder home = order.folder();
    List<Duties.StandIn> standIns = on(host, home);
    if (!standIns.isEmpty()) {
      rehearseHost(order, host, acceptLoss);
    }
    for (Duties.StandIn standIn : standIns) {
      order.in(home.region(standIn.region()));
      order.shun(standIn.name());
      try {
        order.sendAndKeep("node-revoke", fieldsOf(standIn.name(), acceptLoss));
        var _ =
            Polling.until(NEWS_PATIENCE, () -> order.dryRun() || !on(host, home).contains(standIn));
      } catch (UnreachableException | RefusedException failure) {
        String cause =
            "%s runs %s, which is not revoked: %s"
                .formatted(host, standIn.name(), failure.getMessage());
        if (!acceptLoss) {
          String advice = cause + ". --accept-loss goes on without it";
          throw failure instanceof RefusedException
              ? new RefusedException(advice)
              : new UnreachableException(advice);
        }
        System.err.println(Output.printable(cause));
      }
      order.in(home);
    }
  }

  /**
   * A refused command must leave the stand-ins as they are. While the host still runs them, only a
   * rehearsal that accepts the loss gets as far as its other risks.
   */
  private static void rehearseHost(OrderOptions order, String host, boolean acceptLoss) {
    order.shun(host);
    List<String> risks =
        order
            .rehearse("node-revoke", fieldsOf(host, true))
            .path("changes")
            .valueStream()
            .map(JsonNode::asString)
            .filter(line -> line.startsWith(RevocationGuard.ACCEPTED))
            .map(line -> line.substring(RevocationGuard.ACCEPTED.length()))
            .toList();
    if (!acceptLoss && !risks.isEmpty()) {
      throw new RefusedException(RevocationGuard.refusalFor(host, risks));
    }
  }

  private static ObjectNode fieldsOf(String node, boolean acceptLoss) {
    return Json.MAPPER.createObjectNode().put("name", node).put("accept_loss", acceptLoss);
  }

  private static List<Duties.StandIn> on(String host, ClusterFolder home) {
    return home.region().isEmpty()
        ? List.of()
        : Duties.of(host, home.region(), NewRegions.regionMapKnownTo(home)).standIns();
  }
}
