package jigsaw.regions.takeover;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.client.folder.Withdrawals;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.Invitations;
import jigsaw.control.placement.Succession;
import jigsaw.operator.access.People;
import jigsaw.wire.Placement;

/** Carries {@link Withdrawals} from one history of a region to another. */
public final class LostWithdrawals {
  private LostWithdrawals() {}

  static Withdrawals in(Configuration configuration) {
    People people = new People(configuration.settings());
    Set<String> nodes =
        configuration.placement().nodes().stream()
            .filter(Placement.Node::isRevoked)
            .map(Placement.Node::name)
            .filter(name -> Succession.distrust(configuration, name).isEmpty())
            .collect(Collectors.toSet());
    List<Withdrawals.JoinToken> joinTokens =
        Invitations.madeIn(configuration).stream()
            .map(
                made ->
                    new Withdrawals.JoinToken(made.digest(), made.atMs(), List.of(made.agent())))
            .toList();
    return new Withdrawals(nodes, people.removedMs(), people.tokensEndedMs(), 0, "", joinTokens);
  }

  /**
   * The order that ends that trust in former nodes, people and join tokens again. It may change
   * nothing.
   */
  public static Administration.Change recall(Withdrawals lost) {
    return (current, nowMs) -> {
      Map<String, Long> removedMs = new TreeMap<>(lost.removedMs());
      removedMs.replaceAll((_, atMs) -> Math.min(atMs, nowMs));
      Outcome people =
          People.withdrawing(current, removedMs, Math.min(lost.namedTokensEndedMs(), nowMs));
      Outcome joins = Invitations.endReplacedBy(joinTokensOf(lost), people.next(), nowMs);
      Configuration next = joins.next();
      List<String> changes = new ArrayList<>(people.changes());
      changes.addAll(joins.changes());
      for (String node : lost.nodes()) {
        Outcome distrusted = Succession.distrust(next, node).orElse(new Outcome(next, List.of()));
        next = distrusted.next();
        changes.addAll(distrusted.changes());
      }
      return new Outcome(next, Outcome.abridged(changes));
    };
  }

  private static List<Invitations.Made> joinTokensOf(Withdrawals lost) {
    return lost.joinTokens().stream()
        .flatMap(
            token ->
                token.agents().stream()
                    .map(agent -> new Invitations.Made(agent, token.sha256(), token.madeMs())))
        .toList();
  }

  /** It is refused unless they are later than those in force. */
  public static Administration.Change renewal(OperatorTokens tokens) {
    return (current, nowMs) -> {
      if (!tokens.supersede(current.settings())) {
        throw new RefusedChangeException("those tokens are not the latest");
      }
      return new Outcome(
          Invitations.endAll(current, nowMs).withSetting(OperatorTokens.SETTING, tokens.text()),
          List.of("~ the admin token and the read-only token"));
    };
  }
}
