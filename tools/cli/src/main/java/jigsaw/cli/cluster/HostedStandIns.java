package jigsaw.cli.cluster;

import java.time.Duration;
import java.util.List;
import jigsaw.cli.io.OrderOptions;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterFolder;
import jigsaw.client.NewRegions;
import jigsaw.client.Polling;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.files.text.Json;
import jigsaw.mission.control.Duties;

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
    for (Duties.StandIn standIn : on(host, home)) {
      order.in(home.region(standIn.region()));
      order.shun(standIn.name());
      try {
        order.sendAndKeep(
            "node-revoke",
            Json.MAPPER
                .createObjectNode()
                .put("name", standIn.name())
                .put("accept_loss", acceptLoss));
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

  private static List<Duties.StandIn> on(String host, ClusterFolder home) {
    return home.region().isEmpty()
        ? List.of()
        : Duties.of(host, home.region(), NewRegions.atlasKnownTo(home)).standIns();
  }
}
