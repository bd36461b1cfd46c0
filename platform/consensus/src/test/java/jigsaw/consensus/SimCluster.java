package jigsaw.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.consensus.log.Leader;
import jigsaw.consensus.log.TargetMembers;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.wire.GroupSettings;

/** A group on simulated machines, with a client and the invariants of consensus. */
public final class SimCluster {
  public static final List<Integer> FOUNDERS = List.of(0, 1, 2);

  public final World world;
  public final List<String> broken = new ArrayList<>();
  final Set<Integer> revoked = new HashSet<>();
  public int snapshotPaddingBytes;
  public int entryPaddingBytes;
  public long nanosPerEntry;
  int stepsPerImage = 300;
  public int acknowledged;
  public int readsServed;
  public boolean skipGate;
  public TargetMembers placement = new TargetMembers(1, FOUNDERS);

  private final GroupSettings settings;
  private final Map<Integer, LedgerMachine> machines = new TreeMap<>();
  private final List<Long> agreed = new ArrayList<>();
  private final Map<Long, Integer> leaderOfTerm = new HashMap<>();
  private long nextValue = 1;

  public SimCluster(long seed, int entriesPerSnapshot) {
    this(seed, new GroupSettings(50, entriesPerSnapshot));
  }

  public SimCluster(long seed, GroupSettings settings) {
    world = new World(seed);
    this.settings = settings;
    FOUNDERS.forEach(node -> addMachine());
  }

  public void addMachine() {
    world.addMachine().boot(this::open);
  }

  void open(SimHost host) {
    Group group = Group.open(host, host.peers(), "g", FOUNDERS, settings);
    LedgerMachine machine = new LedgerMachine(this, host, group);
    machines.put(host.peers().self(), machine);
    group.start(machine);
    group.moveTo(
        placement.placementVersion(),
        placement.members(),
        world.machines().size(),
        Set.copyOf(revoked));
    if (skipGate) {
      group.overrideGate(outcome -> {});
    }
  }

  public void place(List<Integer> members) {
    placement = new TargetMembers(placement.placementVersion() + 1, members);
    machines
        .values()
        .forEach(
            m ->
                m.group.moveTo(
                    placement.placementVersion(),
                    members,
                    world.machines().size(),
                    Set.copyOf(revoked)));
  }

  public LedgerMachine on(int node) {
    return Objects.requireNonNull(machines.get(node));
  }

  public Group group(int node) {
    return on(node).group;
  }

  public int agreedCount() {
    return agreed.size();
  }

  /** A running member that leads, or {@link Leader#NONE}. */
  public int leader() {
    for (int node : machines.keySet()) {
      if (world.machine(node).up() && !world.machine(node).paused() && group(node).leading()) {
        return node;
      }
    }
    return Leader.NONE;
  }

  public int awaitLeader() {
    check(world.runUntil(() -> leader() != Leader.NONE, 10_000), "no leader was elected");
    return leader();
  }

  /** Commits entries one after another, and returns whether all were acknowledged. */
  public boolean commit(int entries) {
    for (int left = entries; left > 0; left--) {
      int before = acknowledged;
      if (!world.runUntil(() -> leader() != Leader.NONE, 5_000)) {
        return false;
      }
      propose(leader());
      if (!world.runUntil(() -> acknowledged > before, 5_000)) {
        return false;
      }
    }
    return true;
  }

  /** Proposes and reads on every member, at this interval, for ever. */
  public void keepBusy(int intervalMs) {
    for (int node : machines.keySet()) {
      if (group(node).leading()) {
        propose(node);
      }
      if (world.random().nextInt(4) == 0) {
        read(node);
      }
    }
    world.after(intervalMs, () -> keepBusy(intervalMs));
  }

  public void propose(int node) {
    proposeTogether(node, 1);
  }

  /** Proposes so many entries from one task of the member's loop. */
  public void proposeTogether(int node, int count) {
    List<Runnable> proposals = Stream.generate(() -> nextProposal(node)).limit(count).toList();
    group(node).loop().execute(() -> proposals.forEach(Runnable::run));
  }

  private Runnable nextProposal(int node) {
    long value = nextValue++;
    byte[] entry = new ByteWriter().int64(value).raw(new byte[entryPaddingBytes]).toBytes();
    Group group = group(node);
    Consumer<Boolean> done =
        committed -> {
          if (committed) {
            check(agreed.lastIndexOf(value) >= 0, "an entry was acknowledged but not applied");
            acknowledged++;
          }
        };
    return () -> group.propose(entry, done);
  }

  public void read(int node) {
    LedgerMachine machine = on(node);
    int appliedAnywhere = agreed.size();
    Consumer<Boolean> done =
        current -> {
          if (current) {
            check(machine.count >= appliedAnywhere, "a read showed an older state");
            readsServed++;
          }
        };
    machine.group.loop().execute(() -> machine.group.read(done));
  }

  public boolean allCaughtUp(int count) {
    return placement.members().stream().allMatch(n -> group(n).serving() && on(n).count >= count);
  }

  void applied(int position, long value) {
    if (position == agreed.size()) {
      agreed.add(value);
    }
    check(position < agreed.size() && agreed.get(position) == value, "a committed entry changed");
  }

  void leads(int node, long term) {
    check(leaderOfTerm.computeIfAbsent(term, _ -> node) == node, "a term had two leaders");
  }

  public void check(boolean holds, String otherwise) {
    if (!holds && !broken.contains(otherwise)) {
      broken.add(otherwise);
    }
  }
}
