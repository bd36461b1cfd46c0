package jigsaw.shard.region;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import jigsaw.api.proto.RegionMessages;
import jigsaw.control.region.RegionCalls;
import jigsaw.core.geo.Shape;
import jigsaw.core.report.BorderNames;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.decide.coverage.SquadBounds;
import jigsaw.schema.border.BorderLog;
import jigsaw.schema.border.GuestNeeds;

/**
 * What other regions need of this one's evidence. Their Violations name its events, and their open
 * totals may yet ask for more, so an owner that does not answer holds back the squads in reach of
 * its places.
 */
public final class OwnersNeeds {
  public static final String SERVICE = "needs";
  private static final long PATIENCE_MS = 60_000;

  private OwnersNeeds() {}

  /** It never fails. */
  public static CompletableFuture<NeededEvidence> ask(RegionCalls calls, Mission slice) {
    NeededEvidence none = new NeededEvidence();
    // A later version may have other owners.
    none.limitTo(slice.homes().isSlice() ? slice.changeNumber() : Integer.MAX_VALUE);
    CompletableFuture<NeededEvidence> all = CompletableFuture.completedFuture(none);
    for (String owner : ownersIn(slice)) {
      CompletableFuture<NeededEvidence> its =
          calls
              .call(owner, SERVICE, new byte[0], PATIENCE_MS)
              .thenApply(answer -> read(answer, slice))
              .exceptionally(_ -> allInReachOf(owner, slice));
      all = all.thenCombine(its, NeededEvidence::addAll);
    }
    return all;
  }

  /** An owner's answer to that region, from all that its own verdicts need. */
  public static byte[] answer(NeededEvidence needs, Mission slice, String home) {
    GuestNeeds.Builder answer = GuestNeeds.newBuilder();
    Map<Integer, Integer> positions = new HashMap<>();
    for (int agent = 0; agent < slice.agents().size(); agent++) {
      if (needs.singlesOut(agent) && slice.homeOfAgent(agent).equals(home)) {
        positions.put(agent, positions.size());
        answer.addLogs(PayloadPacker.logOf(slice, agent));
      }
    }
    NeededEvidence theirs = needs.renumbered(positions);
    positions.keySet().stream()
        .filter(slice::isDelegate)
        .forEach(delegate -> theirs.addThoseOfDelegate(needs, delegate));
    return answer.setNeeds(PayloadPacker.bytesOf(theirs::write)).build().toByteArray();
  }

  private static NeededEvidence read(byte[] bytes, Mission slice) {
    GuestNeeds answer = RegionMessages.parse(GuestNeeds.parser(), bytes);
    BorderNames names = new BorderNames(slice, new Roster(slice));
    Map<Integer, Integer> agents = new HashMap<>();
    for (int position = 0; position < answer.getLogsCount(); position++) {
      BorderLog log = answer.getLogs(position);
      agents.put(position, names.agentOf(new BorderNames.Log(log.getAgent(), log.getJoinsMs())));
    }
    agents.values().removeIf(agent -> agent == BorderNames.UNKNOWN);
    return NeededEvidence.read(PayloadUnpacker.readerOf(answer.getNeeds())).renumbered(agents);
  }

  private static NeededEvidence allInReachOf(String owner, Mission slice) {
    NeededEvidence needs = new NeededEvidence();
    SquadBounds.Holds holds = new SquadBounds(slice, new Roster(slice)).new Holds();
    for (RuleSpec rule : slice.rules()) {
      rule.places().stream()
          .filter(place -> slice.homes().homeOf(place).equals(owner))
          .forEach(place -> holds.add(rule, new Shape(place.shape()).box(), 0));
    }
    holds.addTo(needs);
    return needs;
  }

  private static List<String> ownersIn(Mission slice) {
    return slice.rules().stream()
        .flatMap(rule -> rule.places().stream())
        .filter(slice.homes()::isForeign)
        .map(slice.homes()::homeOf)
        .distinct()
        .toList();
  }
}
