package jigsaw.mission.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.wire.Placement;

/**
 * What the control group has decided.
 *
 * @param revision rises by one with every change
 * @param settings operators' settings by name, such as the alert routes; they may hold secrets
 * @param audit every change since the cluster was made, oldest first
 */
public record Configuration(
    long revision,
    Mission mission,
    Placement placement,
    Map<String, String> settings,
    List<AuditEntry> audit) {
  private static final int FORMAT = 1;

  /** The one that a cluster is made with. */
  public Configuration(Mission mission, Placement placement) {
    this(1, mission, placement, Map.of(), List.of());
  }

  public Configuration withMission(Mission next) {
    return new Configuration(revision, next, placement, settings, audit);
  }

  public Configuration withPlacement(Placement next) {
    return new Configuration(revision, mission, next, settings, audit);
  }

  public Configuration withSetting(String name, String value) {
    Map<String, String> changed = new TreeMap<>(settings);
    changed.put(name, value);
    return new Configuration(revision, mission, placement, changed, audit);
  }

  /** The next revision, with the entry that explains it. */
  Configuration audited(long nowMs, Order order, List<String> changes) {
    List<AuditEntry> entries = new ArrayList<>(audit);
    entries.add(new AuditEntry(revision + 1, nowMs, order, changes));
    return new Configuration(revision + 1, mission, placement, settings, List.copyOf(entries));
  }

  Optional<AuditEntry> entryOf(Order order) {
    return audit.reversed().stream().filter(e -> e.order().id().equals(order.id())).findFirst();
  }

  /** Leaves out the first mission, which is large and which every node is set up with. */
  void writeChanges(ByteWriter out) {
    out.u8(FORMAT).varint(revision).varint(mission.version());
    out.blob(mission.version() > 1 ? MissionCodec.encode(mission) : new byte[0]);
    placement.write(out);
    out.list(settings.entrySet(), (entry, to) -> to.text(entry.getKey()).text(entry.getValue()));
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
        readSettings(in),
        in.list(AuditEntry::read));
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
