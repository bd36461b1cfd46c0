package jigsaw.node.http.reads;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import jigsaw.api.feed.Selection;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Verdict;
import jigsaw.net.NodeIdentity;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Selections;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.operator.incident.NamedHomes;
import jigsaw.operator.proof.StandingClears;
import jigsaw.regions.merge.RegionPart;
import jigsaw.shard.answer.VerdictScan;
import tools.jackson.databind.node.ObjectNode;

/** Signs, for a proof, which of one place's windows are Clear now and not marked. */
public record ClearsEndpoint(
    Gateway gateway, LongSupplier clockMs, Supplier<NodeIdentity> identity) {
  public static final String ROUTE = "clears";

  public void clears(Context request, Reply reply) throws IOException {
    Parameters parameters =
        new Parameters(request, "rule", "place", "from", "to", "fingerprint", Gateway.REGION);
    gateway.requirePlace(gateway.scope(parameters), parameters);
    List<RegionPart> parts =
        reply.awaitDocument(
            gateway.ask(
                gateway.toPlace(gateway.scope(parameters), parameters.text("place")),
                ROUTE,
                parameters));
    if (parts.size() > 1) {
      throw ApiException.badRequest(
          "several regions have had a place of that name in that time, so name one, or ask about a shorter time");
    }
    NodeIdentity own = identity.get();
    reply.document(
        StandingClears.signedAnew(parts.getFirst().document(), own.certificate(), own.key()));
  }

  /** Only the place's home has a part. */
  public ObjectNode part(Viewpoint view, Parameters parameters) {
    Selections selections = gateway.selections(view.slice());
    Selection selection = selections.from(parameters).withBlockersTo(0);
    String fingerprint = parameters.text("fingerprint");
    if (selection.rule() == Selection.EVERY_RULE
        || selection.place().isEmpty()
        || !fingerprint.matches("[0-9a-f]{64}")) {
      throw ApiException.badRequest("a rule, a place and the mission's fingerprint are needed");
    }
    NamedHomes homes = view.slice().get(NamedHomes.class, NamedHomes::new);
    if (!homes.owns(
        selections.rule(parameters), selection.place(), selection.fromMs(), selection.toMs())) {
      throw ApiException.notFound(selection.place() + " belongs to another region");
    }
    long atMs = clockMs.getAsLong();
    RangeSet clear = new RangeSet();
    RangeSet other = new RangeSet();
    VerdictScan scan = view.queries().verdicts(selection);
    VerdictScan.Page page;
    do {
      page = scan.next().join();
      if (!page.unavailable().isEmpty() || page.unconfirmed()) {
        throw ApiException.unavailable("the shard that decides the place cannot be reached");
      }
      for (Verdict run : page.verdicts()) {
        if (view.outlook().confined() && !view.holds(run.subject())) {
          throw ApiException.notFound(selection.place() + " belongs to another region");
        }
        (run.isAllClear() ? clear : other).add(run.fromMs(), run.toMs() - 1);
      }
    } while (!page.last());
    NodeIdentity own = identity.get();
    return new StandingClears(
            fingerprint, selections.rule(parameters), selection.place(), clear.minus(other), atMs)
        .signedBy(own.certificate(), own.key());
  }
}
