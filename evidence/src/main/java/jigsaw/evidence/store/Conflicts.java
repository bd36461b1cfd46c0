package jigsaw.evidence.store;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.Marker;
import jigsaw.evidence.store.format.ByAgent;
import jigsaw.host.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The proofs of two accounts. They are few, so they stay in memory and in one small file. */
final class Conflicts {
  static final int MAX_EVENTS = 8;
  private static final int MAX_PER_AGENT = 4;
  private static final String FILE = "conflicts";
  private static final int FORMAT = 1;

  private final ByAgent<List<Conflict>> proofs = new ByAgent<>(ArrayList::new);
  private final Disk disk;
  private boolean unsaved;

  Conflicts(Disk disk) {
    this.disk = disk;
    byte[] bytes = disk.readAll(FILE);
    ByteReader in = Checksums.open(bytes);
    if (in != null) {
      in.version(FORMAT, "the file of conflicts");
      while (in.remaining() > 0) {
        int agent = in.index();
        proofs.get(agent).addAll(in.list(from -> read(agent, from)));
      }
    } else if (bytes != null) {
      LoggerFactory.getLogger(Conflicts.class).warn("the file of conflicts is damaged");
    }
  }

  List<Conflict> of(int agent) {
    List<Conflict> own = proofs.find(agent);
    return own == null ? List.of() : List.copyOf(own);
  }

  boolean hasRoom(int agent) {
    return of(agent).size() < MAX_PER_AGENT;
  }

  /** Whether the proof was new and there was room for it. */
  boolean add(int agent, Conflict proof) {
    if (!hasRoom(agent) || of(agent).stream().anyMatch(kept -> same(kept, proof))) {
      return false;
    }
    proofs.get(agent).add(proof);
    unsaved = true;
    return true;
  }

  /** The blocking work that makes the proofs so far durable, or null if they are. */
  @Nullable Runnable takeSave() {
    if (!unsaved) {
      return null;
    }
    unsaved = false;
    ByteWriter out = new ByteWriter().u8(FORMAT);
    for (int agent : proofs.agents()) {
      out.varint(agent).list(of(agent), Conflicts::write);
    }
    byte[] bytes = Checksums.seal(out, 0).toBytes();
    return () -> disk.replace(FILE, bytes);
  }

  private static boolean same(Conflict one, Conflict other) {
    return switch (one) {
      case Conflict.OfEvents(EventBatch a) ->
          other instanceof Conflict.OfEvents(EventBatch b) && a.first().equals(b.first());
      case Conflict.OfMarker(Marker a) ->
          other instanceof Conflict.OfMarker(Marker b) && a.sameAccount(b);
    };
  }

  private static void write(Conflict proof, ByteWriter out) {
    switch (proof) {
      case Conflict.OfEvents(EventBatch batch) -> batch.write(out.choice(LogKind.EVENTS));
      case Conflict.OfMarker(Marker marker) -> marker.write(out.choice(LogKind.MARKERS));
    }
  }

  private static Conflict read(int agent, ByteReader in) {
    return switch (in.choice(LogKind.values())) {
      case EVENTS -> new Conflict.OfEvents(EventBatch.read(agent, in));
      case MARKERS -> new Conflict.OfMarker(Marker.read(agent, in));
    };
  }
}
