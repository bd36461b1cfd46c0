package jigsaw.agent.spool;

import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.scope.BriefingUpdate;
import jigsaw.core.spec.Mission;
import jigsaw.host.Disk;
import jigsaw.host.Loop;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * What a group must still know after a restart out of range, though its enrolment is older: where
 * its squads and the nodes are, when the mission ends, and how far the orders had come. A damaged
 * file counts as none.
 */
public final class ClusterCache {
  private static final String FILE = "tidings";
  private static final int FORMAT = 4;
  private static final int FORMAT_WITH_NODES = 3;

  private final Disk disk;
  private final Loop worker;
  private final Placement enrolled;
  private final ToAgent.Nodes enrolledNodes;
  private final AtomicReference<byte @Nullable []> unwritten = new AtomicReference<>();
  private final Map<Integer, ToAgent.Moved> bySquad = new TreeMap<>();
  private ToAgent.Nodes nodes;
  private int missionVersion;
  private long endsMs;
  private HistoryStamp stamp = HistoryStamp.NONE;

  /** It is not stored, since it changes every second. */
  private HistoryStamp progressToken = HistoryStamp.NONE;

  private ToAgent.@Nullable Partner partner;

  public ClusterCache(Disk disk, Loop worker, Mission mission, Placement placement) {
    this.disk = disk;
    this.worker = worker;
    enrolled = placement;
    enrolledNodes = ToAgent.Nodes.of(placement);
    nodes = enrolledNodes;
    missionVersion = mission.version();
    endsMs = mission.endsMs();
    byte[] file = disk.readAll(FILE);
    for (ByteReader in : Blocks.read(FILE, file == null ? new byte[0] : file)) {
      int format = in.versionUpTo(FORMAT, "the agent's cluster cache");
      int storedVersion = in.index();
      long storedEndsMs = in.varint();
      if (storedVersion > missionVersion) {
        missionVersion = storedVersion;
        endsMs = storedEndsMs;
      }
      for (int left = in.count(); left > 0; left--) {
        // A robot that had the whole roster knew its squad by another number.
        int squad = Math.min(in.index(), placement.squadReplicas().size() - 1);
        if (ToAgent.decode(in.blob()) instanceof ToAgent.Moved moved
            && moved.placementVersion() > placement.version()) {
          bySquad.put(squad, moved);
        }
      }
      if (format >= FORMAT_WITH_NODES
          && ToAgent.decode(in.blob()) instanceof ToAgent.Nodes stored
          && stored.placementVersion() > placement.version()) {
        nodes = stored;
      }
      stamp = format == FORMAT ? HistoryStamp.read(in) : stamp;
      if (in.remaining() > 0 && ToAgent.decode(in.blob()) instanceof ToAgent.Partner stored) {
        partner = stored;
      }
    }
  }

  /** Of a robot, which is its group's only agent. */
  public KeptBriefing briefing(Mission enrolledIn, int agent) {
    return new KeptBriefing(disk, new BriefingUpdate.Known(enrolledIn, agent));
  }

  public ToAgent.Nodes enrolledNodes() {
    return enrolledNodes;
  }

  public ToAgent.Nodes nodes() {
    return nodes;
  }

  public void keep(ToAgent.Nodes told) {
    if (!told.addresses().equals(nodes.addresses())) {
      nodes = told;
      store();
    }
  }

  public HistoryStamp stamp() {
    return stamp;
  }

  public HistoryStamp progressToken() {
    return progressToken;
  }

  public void keep(HistoryStamp told) {
    if (told.isProgressToken()) {
      progressToken = told.givenMs() > progressToken.givenMs() ? told : progressToken;
    } else if (told.isAfter(stamp)) {
      stamp = told;
      store();
    }
  }

  public Optional<ToAgent.Partner> partner() {
    return Optional.ofNullable(partner);
  }

  public void keep(ToAgent.Partner told) {
    if (!told.equals(partner)) {
      partner = told;
      store();
    }
  }

  public long endsMs() {
    return endsMs;
  }

  public ToAgent.@Nullable Moved whereIs(int squad) {
    return bySquad.get(squad);
  }

  public void keep(int squad, ToAgent.Moved moved) {
    ToAgent.Moved before = bySquad.get(squad);
    if (!(before != null ? before : ToAgent.Moved.of(enrolled, squad))
        .replicas()
        .equals(moved.replicas())) {
      bySquad.put(squad, moved);
      store();
    }
  }

  /** After a restore, what the cluster says now outranks any version that was known before. */
  public void keepEnd(int version, long newEndsMs, boolean restored) {
    if ((restored || version > missionVersion) && newEndsMs != endsMs) {
      missionVersion = Math.max(version, missionVersion + 1);
      endsMs = newEndsMs;
      store();
    }
  }

  private void store() {
    if (unwritten.getAndSet(Blocks.frame(encode()).array()) == null) {
      worker.execute(this::write);
    }
  }

  private void write() {
    try {
      disk.replace(FILE, Objects.requireNonNull(unwritten.getAndSet(null)));
    } catch (UncheckedIOException _) {
      // The spool shares this disk and reports it. A restart fetches it again.
    }
  }

  private byte[] encode() {
    ByteWriter out = new ByteWriter().u8(FORMAT).varint(missionVersion).varint(endsMs);
    out.list(
        bySquad.entrySet(), (kept, to) -> to.varint(kept.getKey()).blob(kept.getValue().encode()));
    stamp.write(out.blob(nodes.encode()));
    partner().ifPresent(kept -> out.blob(kept.encode()));
    return out.toBytes();
  }
}
