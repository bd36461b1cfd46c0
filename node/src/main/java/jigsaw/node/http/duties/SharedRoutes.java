package jigsaw.node.http.duties;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import jigsaw.api.configuration.Order;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.control.admin.Administration;
import jigsaw.files.text.Json;
import jigsaw.node.http.request.Derived;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.Reply;
import jigsaw.operator.alert.route.LentRoutes;
import tools.jackson.databind.node.ObjectNode;

/** Brings this region's {@link LentRoutes} to the others. */
final class SharedRoutes {
  private static final String LEND = "lent-routes";

  private final Gateway gateway;
  private final Administration administration;
  private final Supplier<LentRoutes> own;

  SharedRoutes(Gateway gateway, Administration administration) {
    this.gateway = gateway;
    this.administration = administration;
    own = new Derived<>(administration::current, LentRoutes::of);
    gateway.define(LEND, (_, parameters) -> keep(LentRoutes.parse(parameters.text(LEND))));
    gateway.needNoShard(LEND);
  }

  /** Runs until the thread is interrupted. */
  void share() throws InterruptedException {
    RegionOffers.keepOffering(gateway.known(), this::toLend, this::lend);
  }

  /** After a restore, even having none may be news. */
  private Optional<Map<String, String>> toLend() {
    return Optional.of(own.get())
        .filter(routes -> !routes.settings().isEmpty() || routes.history() != 0)
        .map(LentRoutes::settings);
  }

  private void lend(String region) {
    var _ =
        gateway.partOf(
            region,
            gateway.known().scopeOf(List.of()),
            LEND,
            new Parameters(Map.of(LEND, own.get().text())));
  }

  private ObjectNode keep(LentRoutes told) {
    if (told.isNewsTo(administration.current())) {
      Order order =
          new Order(
              OperatorTokens.sha256(
                  List.of(LEND, told.home(), told.history(), told.revision()).toString()),
              "the cluster",
              "alerts-copy",
              "another region has changed its routes");
      var _ = Reply.awaitSilently(administration.commit(order, told::keptBy));
    }
    return Json.MAPPER.createObjectNode();
  }
}
