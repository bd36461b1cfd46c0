package jigsaw.mission.control;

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

/** Fills replica sets: other machines first, then other sites, then the least loaded node. */
final class NodeLoads {
  private final List<Placement.Node> nodes;
  private final long[] loads;

  /** How many sets each pair shares. Mixing partners spreads a dead node's repair over many. */
  private final int[][] shared;

  NodeLoads(List<Placement.Node> nodes) {
    this.nodes = nodes;
    loads = new long[nodes.size()];
    shared = new int[nodes.size()][nodes.size()];
  }

  /** A new set, rotated by {@code turn} so that no node comes first in all of its sets. */
  List<Integer> place(int weight, int turn) {
    return place(weight, turn, _ -> true);
  }

  List<Integer> place(int weight, int turn, IntPredicate eligible) {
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
   */
  List<List<Integer>> replace(
      List<List<Integer>> sets,
      IntUnaryOperator weightOf,
      IntPredicate movable,
      int dead,
      Set<Integer> live,
      Set<Integer> spares) {
    for (int i = 0; i < sets.size(); i++) {
      count(sets.get(i), weightOf.applyAsInt(i));
    }
    List<List<Integer>> replaced = new ArrayList<>();
    for (int i = 0; i < sets.size(); i++) {
      List<Integer> set = new ArrayList<>(sets.get(i));
      List<Integer> kept = set.stream().filter(node -> node != dead).toList();
      Optional<Integer> spare = best(kept, node -> node != dead && spares.contains(node));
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

  void count(List<Integer> set, int weight) {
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
