package jigsaw.control.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/** Fills replica sets: other machines first, then other sites, then the least loaded node. */
public final class NodeLoads {
  /** {@code spreads} if the set is then on more hosts or sites, which comes before any load. */
  private record Move(int set, int from, int to, boolean spreads, long gap) {
    boolean isBetterThan(@Nullable Move other) {
      return other == null || (spreads == other.spreads ? gap > other.gap : spreads);
    }
  }

  private static final List<Function<Placement.Node, String>> FAILS_TOGETHER =
      List.of(Duties::processOf, Placement.Node::host, Placement.Node::site);

  private final List<Placement.Node> nodes;
  private final long[] loads;

  /** How many sets each pair shares. Mixing partners spreads a dead node's repair over many. */
  private final int[][] shared;

  public NodeLoads(List<Placement.Node> nodes) {
    this.nodes = nodes;
    loads = new long[nodes.size()];
    shared = new int[nodes.size()][nodes.size()];
  }

  /** A new set, rotated by {@code turn} so that no node comes first in all of its sets. */
  List<Integer> place(int weight, int turn) {
    return place(weight, turn, _ -> true);
  }

  public List<Integer> place(int weight, int turn, IntPredicate eligible) {
    List<Integer> set = new ArrayList<>();
    while (set.size() < PlacementPlanner.COPIES) {
      set.add(best(set, eligible).orElseThrow());
    }
    count(set, weight);
    Collections.sort(set);
    Collections.rotate(set, -turn);
    return List.copyOf(set);
  }

  /**
   * The sets with a live node in place of the dead one, wherever there is one to be had. A set with
   * a second node down stays: those two may hold the only copies of something.
   *
   * @param ordered whether an operator has taken the node out of use. Otherwise no set goes onto
   *     fewer sites: the silent node's site may only be cut off, and the next to fail another
   */
  List<List<Integer>> replace(
      List<List<Integer>> sets,
      IntUnaryOperator weightOf,
      IntPredicate movable,
      int dead,
      Set<Integer> live,
      Set<Integer> spares,
      boolean ordered) {
    for (int i = 0; i < sets.size(); i++) {
      count(sets.get(i), weightOf.applyAsInt(i));
    }
    List<List<Integer>> replaced = new ArrayList<>();
    for (int i = 0; i < sets.size(); i++) {
      List<Integer> set = new ArrayList<>(sets.get(i));
      List<Integer> kept = set.stream().filter(node -> node != dead).toList();
      Optional<Integer> spare =
          best(
              kept,
              node ->
                  spares.contains(node)
                      && maySucceed(set, dead, node)
                      && (ordered || keepsSites(set, dead, node)));
      if (kept.size() < set.size()
          && live.containsAll(kept)
          && movable.test(i)
          && spare.isPresent()) {
        set.set(set.indexOf(dead), spare.get());
        loads[spare.get()] += weightOf.applyAsInt(i);
      }
      replaced.add(List.copyOf(set));
    }
    return List.copyOf(replaced);
  }

  /** Not if the set would be on fewer hosts, since one machine could then be a quorum. */
  boolean maySucceed(List<Integer> set, int leaver, int successor) {
    return !set.contains(successor)
        && gain(set, leaver, successor, Placement.Node::host) >= 0
        && gain(set, leaver, successor, Duties::processOf) >= 0;
  }

  boolean keepsSites(List<Integer> set, int leaver, int successor) {
    return gain(set, leaver, successor, Placement.Node::site) >= 0;
  }

  /**
   * The sets after up to that many moves, at most one in each. Every move puts its set on more
   * hosts or sites, or else narrows the widest gap between two loads that it can. None leaves its
   * set on fewer hosts or sites.
   */
  List<List<Integer>> even(
      List<List<Integer>> sets, IntUnaryOperator weightOf, Set<Integer> takers, int moves) {
    List<Integer> unmoved = new ArrayList<>();
    for (int i = 0; i < sets.size(); i++) {
      count(sets.get(i), weightOf.applyAsInt(i));
      unmoved.add(i);
    }
    List<List<Integer>> evened = new ArrayList<>(sets);
    for (int made = 0; made < moves; made++) {
      Move best = null;
      for (int i : unmoved) {
        best = betterMove(best, i, sets.get(i), weightOf.applyAsInt(i), takers);
      }
      if (best == null) {
        break;
      }
      List<Integer> set = new ArrayList<>(sets.get(best.set));
      set.set(set.indexOf(best.from), best.to);
      evened.set(best.set, List.copyOf(set));
      loads[best.from] -= weightOf.applyAsInt(best.set);
      loads[best.to] += weightOf.applyAsInt(best.set);
      unmoved.remove(Integer.valueOf(best.set));
    }
    return List.copyOf(evened);
  }

  private @Nullable Move betterMove(
      @Nullable Move known, int index, List<Integer> set, int weight, Set<Integer> takers) {
    Move best = known;
    for (int from : set) {
      boolean crowded = FAILS_TOGETHER.stream().anyMatch(trait -> alike(set, from, trait) > 1);
      for (int to : takers) {
        long gap = loads[from] - loads[to];
        Move move = new Move(index, from, to, crowded && spreads(set, from, to), gap);
        if ((move.spreads || gap > weight)
            && move.isBetterThan(best)
            && maySucceed(set, from, to)
            && keepsSites(set, from, to)) {
          best = move;
        }
      }
    }
    return best;
  }

  private boolean spreads(List<Integer> set, int from, int to) {
    return FAILS_TOGETHER.stream().anyMatch(trait -> gain(set, from, to, trait) > 0);
  }

  /**
   * How many fewer of the other members share the trait with the successor than with the leaver.
   */
  private long gain(List<Integer> set, int from, int to, Function<Placement.Node, String> trait) {
    List<Integer> kept = set.stream().filter(node -> node != from).toList();
    return alike(kept, from, trait) - alike(kept, to, trait);
  }

  public void count(List<Integer> set, int weight) {
    for (int node : set) {
      loads[node] += weight;
      set.forEach(partner -> shared[node][partner]++);
    }
  }

  private Optional<Integer> best(List<Integer> chosen, IntPredicate eligible) {
    return IntStream.range(0, nodes.size())
        .filter(node -> eligible.test(node) && !chosen.contains(node))
        .boxed()
        .min(
            Comparator.<Integer>comparingLong(node -> alike(chosen, node, Placement.Node::host))
                .thenComparingLong(node -> alike(chosen, node, Placement.Node::site))
                .thenComparingLong(node -> loads[node])
                .thenComparingInt(node -> chosen.stream().mapToInt(c -> shared[c][node]).sum()));
  }

  private long alike(List<Integer> chosen, int node, Function<Placement.Node, String> trait) {
    String own = trait.apply(nodes.get(node));
    return chosen.stream().filter(other -> trait.apply(nodes.get(other)).equals(own)).count();
  }
}
