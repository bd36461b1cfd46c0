package jigsaw.decide.gaps;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Doubt;
import jigsaw.core.rule.Rule;
import org.jspecify.annotations.Nullable;

/**
 * Where blinds are many, a shard keeps them and their closures once, here, and not at each place in
 * reach. A place has one gap for each {@link BlindBundle}, and narrows it by looking here.
 */
public final class BlindBundles {
  /** A test raises it, to compare the answers with those that no bundle has a part in. */
  static final ScopedValue<Integer> MOST_DOUBTS_APART = ScopedValue.newInstance();

  /**
   * Beyond so many the oldest are forgotten. Their gaps stay, and closures still apply to those.
   */
  private static final int MOST_BLINDS = 1 << 16;

  /** They are saved ahead of the shard's state, whose format has another number. */
  private static final int PREFIX = 0x5F;

  private record Owner(int rule, int agent) {
    static Owner of(Doubt doubt) {
      return new Owner(doubt.rule(), doubt.agent());
    }
  }

  private final Deque<BlindBundle> oldestFirst = new ArrayDeque<>();
  private final Map<Owner, List<BlindBundle>> byOwner = new HashMap<>();
  private final Map<Long, BlindBundle> byId = new HashMap<>();

  /** The closures of agents that have bundles, until they are sealed. */
  private final Set<Doubt> unsealed = new LinkedHashSet<>();

  /** A place keeps so many doubts of one agent apart. Further blinds are bundled. */
  public static int mostDoubtsApart() {
    return MOST_DOUBTS_APART.orElse(64);
  }

  public @Nullable BlindBundle of(Gap gap) {
    return gap.bundle() == BlindBundle.NONE ? null : byId.get(gap.bundle());
  }

  private List<BlindBundle> beside(Doubt doubt) {
    return byOwner.getOrDefault(Owner.of(doubt), List.of());
  }

  public boolean hasPlaceFor(Doubt blind, Rule rule) {
    return beside(blind).reversed().stream()
        .anyMatch(one -> one.hasRoomFor(blind, rule.withinMs()) || one.find(blind) != null);
  }

  /** Returns those of the blinds that places have yet to hear of. */
  public Map<BlindBundle, List<BundledBlind>> addAll(List<Doubt> blinds, Rule rule) {
    Map<BlindBundle, List<BundledBlind>> news = new LinkedHashMap<>();
    for (Doubt doubt : blinds) {
      BlindBundle bundle = bundleFor(doubt, rule);
      BundledBlind blind = bundle.find(doubt);
      if (blind == null) {
        blind = new BundledBlind(doubt);
        add(blind, bundle);
      }
      if (blind.spreadUnder(rule.mission().changeNumber())) {
        news.computeIfAbsent(bundle, _ -> new ArrayList<>()).add(blind);
      }
    }
    return news;
  }

  private BlindBundle bundleFor(Doubt doubt, Rule rule) {
    List<BlindBundle> own = beside(doubt).reversed();
    return Stream.concat(
            own.stream().filter(one -> one.find(doubt) != null),
            own.stream().filter(one -> one.hasRoomFor(doubt, rule.withinMs())))
        .findFirst()
        .orElseGet(BlindBundle::new);
  }

  private void add(BundledBlind blind, BlindBundle bundle) {
    if (bundle.blinds().isEmpty()) {
      oldestFirst.add(bundle);
      byOwner.computeIfAbsent(Owner.of(blind.doubt()), _ -> new ArrayList<>()).add(bundle);
    }
    bundle.add(blind);
    byId.put(bundle.ids().getLast(), bundle);
  }

  /** Returns false if the closure is left to the places. */
  public boolean await(Doubt closure) {
    boolean waits = !beside(closure).isEmpty();
    // Only logs that never seal have more. A closure that is dropped merely leaves its doubt.
    if (waits && unsealed.size() < 4 * MOST_BLINDS) {
      unsealed.add(closure);
    }
    return waits;
  }

  public boolean awaitsAny() {
    return !unsealed.isEmpty();
  }

  public Stream<Doubt> awaited() {
    return unsealed.stream();
  }

  /** Gives the closures that are sealed by now to their blinds, and returns them. */
  public List<Doubt> takeSealed(Predicate<Doubt> isSealed) {

    List<Doubt> sealed = unsealed.stream().filter(isSealed).toList();
    for (Doubt closure : sealed) {
      unsealed.remove(closure);
      for (BlindBundle bundle : beside(closure)) {
        if (bundle.span().intersects(closure.fromMs(), closure.throughMs())) {
          bundle.blinds().forEach(blind -> blind.take(closure));
        }
      }
    }
    return sealed;
  }

  /** Ends an input. What a snapshot would lack must decide nothing later. */
  public void forgetSurplus() {
    while (byId.size() > MOST_BLINDS) {
      BlindBundle oldest = oldestFirst.remove();
      oldest.ids().forEach(byId::remove);
      beside(oldest.blinds().getFirst().doubt()).remove(oldest);
    }
  }

  /** With none it takes no room. */
  public void write(ByteWriter out) {
    if (!oldestFirst.isEmpty()) {
      out.u8(PREFIX)
          .list(oldestFirst, (bundle, to) -> to.list(bundle.blinds(), BundledBlind::write))
          .list(unsealed, Doubt::write);
    }
  }

  public void restore(ByteReader in) {
    if (in.skipIfNext(PREFIX)) {
      for (int left = in.count(); left > 0; left--) {
        BlindBundle bundle = new BlindBundle();
        in.list(BundledBlind::read).forEach(blind -> add(blind, bundle));
      }
      unsealed.addAll(in.list(Doubt::read));
    }
  }
}
