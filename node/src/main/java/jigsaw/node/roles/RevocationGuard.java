package jigsaw.node.roles;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.Duties;
import jigsaw.control.placement.NodeChanges;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.shard.ShardMember;
import jigsaw.wire.Placement;

/**
 * Decides from the other nodes' answers whether the cluster can do without a node for good. The
 * placement alone cannot say: it names a group's new member long before that votes.
 *
 * @param answers by node
 */
public record RevocationGuard(String name, Map<Integer, Answer> answers) {
  /**
   * It begins each line of the outcome that would have been a refusal, but for {@code acceptLoss}.
   */
  public static final String ACCEPTED = "accepted: ";

  /** What one serving member of a Raft group takes for its voters. */
  public record View(String group, List<Integer> voters) {}

  /** What one node holds: the squads of which it is up to date, and the groups that it serves. */
  public record Answer(List<Integer> upToDate, List<View> views) {
    void write(ByteWriter out) {
      writeNumbers(upToDate, out);
      out.list(views, (view, to) -> writeNumbers(view.voters, to.text(view.group)));
    }

    static Answer read(ByteReader in) {
      return new Answer(
          in.list(ByteReader::index),
          in.list(view -> new View(view.text(), view.list(ByteReader::index))));
    }

    private static void writeNumbers(List<Integer> numbers, ByteWriter out) {
      out.list(numbers, (number, to) -> to.varint(number));
    }
  }

  /**
   * The order that revokes the node, or is refused with what is in the way.
   *
   * @param acceptLoss go on although a node that the cluster would need is away or behind. A group
   *     that would have too few voters even then is never accepted
   */
  public Administration.Change revocation(boolean acceptLoss) {
    return (current, nowMs) -> {
      Outcome outcome = NodeChanges.revoke(name).applyTo(current, nowMs);
      List<String> changes = new ArrayList<>(outcome.changes());
      Duties.of(name, current)
          .whyItHosts(name)
          .ifPresent(
              cause -> {
                if (!acceptLoss) {
                  throw new RefusedChangeException(
                      cause + ". If it is stolen, revoke the stand-in first");
                }
                changes.add("its stand-ins are revoked once their regions hear of it");
              });
      acceptedRisks(current.placement(), acceptLoss).forEach(risk -> changes.add(ACCEPTED + risk));
      return new Outcome(outcome.next(), changes);
    };
  }

  private Set<String> acceptedRisks(Placement placement, boolean acceptLoss) {
    Findings findings = new Findings(placement);
    if (!findings.fatal.isEmpty()) {
      throw new RefusedChangeException(
          String.join("; ", findings.fatal) + ". Run 'jigsaw cluster ready', and try again");
    }
    if (!acceptLoss && !findings.risks.isEmpty()) {
      throw new RefusedChangeException(refusalFor(name, findings.risks));
    }
    return findings.risks;
  }

  public static String refusalFor(String name, Collection<String> risks) {
    return String.join("; ", risks)
        + ". Start the nodes that are down, and try again when they have caught up."
        + " If %s is stolen or gone for good, --accept-loss revokes it anyway".formatted(name);
  }

  /** Whether no further answer could matter. */
  boolean isSatisfied(Placement placement) {
    Findings findings = new Findings(placement);
    return findings.fatal.isEmpty() && findings.risks.isEmpty() && findings.heardEveryGroup;
  }

  private final class Findings {
    final Set<String> fatal = new LinkedHashSet<>();
    final Set<String> risks = new LinkedHashSet<>();
    boolean heardEveryGroup = true;
    private final Placement placement;
    private final int leaver;

    Findings(Placement placement) {
      this.placement = placement;
      leaver = placement.indexOf(name);
      checkGroup(ControlSettings.GROUP_NAME, placement.controlMembers());
      for (int shard = 0; shard < placement.shardCount(); shard++) {
        checkGroup(ShardMember.groupName(shard), placement.shardMembers().get(shard));
      }
      long atRisk =
          IntStream.range(0, placement.squadReplicas().size()).filter(this::isAtRisk).count();
      if (atRisk > 0) {
        risks.add(
            "%s may have the only copy of acknowledged evidence, as %d of its squads have no other replica that is known to be up to date"
                .formatted(name, atRisk));
      }
    }

    private boolean isAtRisk(int squad) {
      List<Integer> members = placement.membership(squad).members();
      return members.contains(leaver)
          && members.stream().noneMatch(node -> answerOf(node).upToDate.contains(squad));
    }

    /** Every view must pass, since a change of members that only the leaver has may be lost. */
    private void checkGroup(String group, List<Integer> placed) {
      List<View> views = new ArrayList<>();
      placed.forEach(node -> views.addAll(viewsOf(node, group)));
      heardEveryGroup &= !views.isEmpty();
      if (!placed.contains(leaver) && views.stream().noneMatch(v -> v.voters.contains(leaver))) {
        return;
      }
      if (views.isEmpty()) {
        // It may be changing its members, and nobody can say.
        fatal.add("no other member of %s serves, so start one".formatted(group));
      }
      for (View view : views) {
        List<Integer> left = view.voters.stream().filter(this::stays).toList();
        List<Integer> serving = left.stream().filter(n -> !viewsOf(n, group).isEmpty()).toList();
        if (!isQuorum(left, view, placed)) {
          fatal.add(
              "%s is changing its members, and has no quorum without %s".formatted(group, name));
        } else if (!isQuorum(serving, view, placed)) {
          risks.add(
              "%s would have no quorum until %s serves, and may then need 'jigsaw cluster override-gate'"
                  .formatted(
                      group,
                      left.stream()
                          .filter(node -> !serving.contains(node))
                          .map(node -> placement.nodes().get(node).name())
                          .collect(Collectors.joining(" or "))));
        }
      }
    }

    /**
     * A voter that the placement has dropped may be removed at any moment, so two must be placed.
     */
    private static boolean isQuorum(List<Integer> nodes, View view, List<Integer> placed) {
      return nodes.size() > view.voters.size() / 2
          && nodes.stream().filter(placed::contains).count() >= 2;
    }

    private List<View> viewsOf(int node, String group) {
      return answerOf(node).views.stream().filter(view -> view.group.equals(group)).toList();
    }

    private Answer answerOf(int node) {
      Answer none = new Answer(List.of(), List.of());
      return stays(node) ? answers.getOrDefault(node, none) : none;
    }

    private boolean stays(int node) {
      return node != leaver
          && node < placement.nodes().size()
          && !placement.nodes().get(node).isRevoked();
    }
  }
}
