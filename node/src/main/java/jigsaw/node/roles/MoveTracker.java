package jigsaw.node.roles;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import jigsaw.api.configuration.Configuration;
import jigsaw.evidence.query.MoveProgress;
import jigsaw.wire.Membership;
import jigsaw.wire.Placement;

/**
 * Decides from the replicas' reports which step each move takes next. It has no I/O, and counts
 * time in its own ticks, so that a pause of this node makes nobody look silent.
 */
final class MoveTracker {
  static final long TICK_MS = 100;

  /** Reports come with every tick. */
  private static final long REPORT_LIFE_TICKS = 5;

  /**
   * In the joint state a survivor's failure stops acknowledgements, so it must not last. One that
   * has fallen silent is not waited for at all.
   */
  private static final long JOINT_PATIENCE_TICKS = 20;

  /** The steps, most pressing first, as the audit log names them. */
  enum Kind {
    RETREAT("move-retreat", "the old node is needed, or is back", Membership::retreat),
    FINISH("move-finish", "both nodes that stay hold all the evidence", Membership::advance),
    FENCE("move-fence", "the new node has caught up", Membership::advance),
    GIVE_UP(
        "move-give-up",
        "the old node is revoked, and the others cannot check their disks without it",
        Membership::giveUpLeaver);

    final String action;
    final String reason;

    @SuppressWarnings("ImmutableEnumChecker") // Each is a pure function.
    final UnaryOperator<Membership> step;

    Kind(String action, String reason, UnaryOperator<Membership> step) {
      this.action = action;
      this.reason = reason;
      this.step = step;
    }
  }

  record Step(int squad, Kind kind) {}

  private record Report(long tick, Map<Integer, MoveProgress> bySquad) {}

  private record Epoch(long number, long sinceTick) {}

  private final Map<Integer, Report> reports = new HashMap<>();
  private final Map<Integer, Epoch> epochs = new HashMap<>();
  private long tick;

  void heard(int node, List<MoveProgress> progress) {
    Map<Integer, MoveProgress> bySquad = new HashMap<>();
    progress.forEach(one -> bySquad.put(one.squad(), one));
    reports.put(node, new Report(tick, bySquad));
  }

  /** Returns the steps of the most pressing kind that is due, which is none on a follower. */
  List<Step> tick(Configuration known, boolean leading) {
    Placement placement = known.placement();
    tick++;
    if (!placement.hasMoves()) {
      reports.clear();
    }
    Map<Kind, List<Step>> due = new EnumMap<>(Kind.class);
    placement
        .memberships()
        .forEach(
            (squad, membership) -> {
              if (membership.isMoving()) {
                next(squad, membership, placement)
                    .ifPresent(
                        kind ->
                            due.computeIfAbsent(kind, _ -> new ArrayList<>())
                                .add(new Step(squad, kind)));
              }
            });
    return leading ? due.values().stream().findFirst().orElse(List.of()) : List.of();
  }

  private Optional<Kind> next(int squad, Membership move, Placement placement) {
    long sinceTick =
        epochs.merge(
                squad,
                new Epoch(move.epoch(), tick),
                (seen, now) -> seen.number == now.number ? seen : now)
            .sinceTick;
    boolean joint = move.state() == Membership.State.JOINT;
    // Any other disk may come back with the only copy of something, however long it is silent.
    boolean gone = placement.nodes().get(move.leaver()).isRevoked();
    if (move.isLeaverGivenUp()
        ? !gone || isHeard(move.leaver())
        : joint
            && !isCaughtUp(squad, move)
            && (tick - sinceTick > JOINT_PATIENCE_TICKS || hasLostASurvivor(move))) {
      return Optional.of(Kind.RETREAT);
    }
    if (isCaughtUp(squad, move)) {
      return Optional.of(joint ? Kind.FINISH : Kind.FENCE);
    }
    return !joint && gone && !move.isLeaverGivenUp() && waitsForLeaver(squad, move)
        ? Optional.of(Kind.GIVE_UP)
        : Optional.empty();
  }

  private boolean isCaughtUp(int squad, Membership move) {
    return move.awaited().stream()
        .allMatch(node -> reports(node, squad, move, MoveProgress.Status.CAUGHT_UP));
  }

  /** If neither is heard, the fault is more likely this node's. */
  private boolean hasLostASurvivor(Membership move) {
    return move.survivors().stream().filter(this::isHeard).count() == 1;
  }

  private boolean waitsForLeaver(int squad, Membership move) {
    return move.survivors().stream().allMatch(this::isHeard)
        && move.survivors().stream()
            .anyMatch(node -> reports(node, squad, move, MoveProgress.Status.UNRECONCILED));
  }

  private boolean reports(int node, int squad, Membership move, MoveProgress.Status status) {
    Report report = reports.get(node);
    return report != null
        && isHeard(node)
        && new MoveProgress(squad, move.epoch(), status).equals(report.bySquad.get(squad));
  }

  private boolean isHeard(int node) {
    return tick - heardAtTick(node) <= REPORT_LIFE_TICKS;
  }

  private long heardAtTick(int node) {
    Report report = reports.get(node);
    return report == null ? Long.MIN_VALUE / 2 : report.tick;
  }

  static Placement apply(List<Step> steps, Placement placement) {
    Map<Integer, Membership> next = new TreeMap<>();
    steps.forEach(s -> next.put(s.squad, s.kind.step.apply(placement.membership(s.squad))));
    return placement.withMemberships(next);
  }

  /** One line for each pair of nodes, for the audit log. */
  static List<String> describe(List<Step> steps, Placement placement) {
    List<Placement.Node> nodes = placement.nodes();
    return steps.stream()
        .map(step -> placement.membership(step.squad))
        .map(move -> nodes.get(move.leaver()).name() + " to " + nodes.get(move.learner()).name())
        .collect(Collectors.groupingBy(pair -> pair, TreeMap::new, Collectors.counting()))
        .entrySet()
        .stream()
        .map(pair -> "squads from %s: %d".formatted(pair.getKey(), pair.getValue()))
        .toList();
  }
}
