package jigsaw.mission.control;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.KeyRing;

/**
 * What the control group has decided.
 *
 * @param revision rises by one with every change
 * @param unfilled by squad, a new replica that may still lack evidence which the old ones
 *     acknowledged
 * @param settings operators' settings by name, such as the alert routes; they may hold secrets
 * @param audit every change since the cluster was made, oldest first
 */
public record Configuration(
    long revision,
    Mission mission,
    Placement placement,
    Map<Integer, Integer> unfilled,
    Map<String, String> settings,
    KeyRing keys,
    List<AuditEntry> audit) {
  private static final int FORMAT = 1;

  /** The one that a cluster is made with. */
  public Configuration(Mission mission, Placement placement) {
    this(1, mission, placement, Map.of(), Map.of(), KeyRing.NONE, List.of());
  }

  public Configuration withMission(Mission next) {
    return new Configuration(revision, next, placement, unfilled, settings, keys, audit);
  }

  public Configuration withPlacement(Placement next) {
    Map<Integer, Integer> newcomers = new TreeMap<>(unfilled);
    for (int squad = 0;
        squad < Math.min(placement.squadReplicas().size(), next.squadReplicas().size());
        squad++) {
      for (int node : next.squadReplicas().get(squad)) {
        if (!placement.squadReplicas().get(squad).contains(node)) {
          newcomers.put(squad, node);
        }
      }
    }
    return new Configuration(revision, mission, next, newcomers, settings, keys, audit);
  }

  /** The new replicas of these squads have caught up with their peers. */
  public Configuration withFilled(Collection<Integer> squads) {
    Map<Integer, Integer> left = new TreeMap<>(unfilled);
    left.keySet().removeAll(Set.copyOf(squads));
    return new Configuration(revision, mission, placement, left, settings, keys, audit);
  }

  /**
   * Whether the squad's other replicas hold all that was acknowledged, if their disks are sound.
   */
  public boolean canDoWithout(int squad, int node) {
    return unfilled.getOrDefault(squad, node) == node;
  }

  public Configuration withKeys(KeyRing next) {
    return new Configuration(revision, mission, placement, unfilled, settings, next, audit);
  }

  public Configuration withSetting(String name, String value) {
    Map<String, String> changed = new TreeMap<>(settings);
    changed.put(name, value);
    return new Configuration(revision, mission, placement, unfilled, changed, keys, audit);
  }

  /** The next revision, with the entry that explains it. */
  Configuration audited(long nowMs, Order order, List<String> changes) {
    List<AuditEntry> entries = new ArrayList<>(audit);
    entries.add(new AuditEntry(revision + 1, nowMs, order, changes));
    return new Configuration(
        revision + 1, mission, placement, unfilled, settings, keys, List.copyOf(entries));
  }

  public Optional<AuditEntry> entryOf(Order order) {
    return audit.reversed().stream().filter(e -> e.order().id().equals(order.id())).findFirst();
  }

  /** Leaves out the first mission, which is large and which every node is set up with. */
  void writeChanges(ByteWriter out) {
    out.u8(FORMAT).varint(revision).varint(mission.version());
    out.blob(mission.edition() > 0 ? MissionCodec.encode(mission) : new byte[0]);
    placement.write(out);
    out.list(
        unfilled.entrySet(), (entry, to) -> to.varint(entry.getKey()).varint(entry.getValue()));
    out.list(settings.entrySet(), (entry, to) -> to.text(entry.getKey()).text(entry.getValue()));
    out.blob(keys.encode());
    out.list(audit, AuditEntry::write);
  }

  /** The configuration that {@link #writeChanges} wrote, if it is later than this one, or this. */
  Configuration orLater(ByteReader in) {
    in.version(FORMAT, "the configuration");
    long readRevision = in.varint();
    if (readRevision <= revision) {
      return this;
    }
    boolean sameMission = in.varint() == mission.version();
    byte[] encoded = in.blob();
    return new Configuration(
        readRevision,
        sameMission ? mission : MissionCodec.decode(encoded),
        Placement.read(in),
        readUnfilled(in),
        readSettings(in),
        KeyRing.decode(in.blob()),
        in.list(AuditEntry::read));
  }

  private static Map<Integer, Integer> readUnfilled(ByteReader in) {
    Map<Integer, Integer> read = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      read.put(in.index(), in.index());
    }
    return read;
  }

  byte[] changes() {
    ByteWriter out = new ByteWriter();
    writeChanges(out);
    return out.toBytes();
  }

  private static Map<String, String> readSettings(ByteReader in) {
    Map<String, String> read = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      read.put(in.text(), in.text());
    }
    return read;
  }
}
