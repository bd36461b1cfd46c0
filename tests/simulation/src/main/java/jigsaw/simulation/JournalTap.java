package jigsaw.simulation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.log.LogBase;
import jigsaw.evidence.store.DiskStore;
import jigsaw.evidence.store.EvidenceStore;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.evidence.store.format.JournalFrame;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.host.Forwarding;
import jigsaw.host.Host;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import jigsaw.regions.mirror.MirrorKeeper;

/** Reads the evidence that one node writes to its journals, and notes when each sync returns. */
final class JournalTap {
  private final Stage stage;
  private final int node;
  private final List<Journal> journals = new ArrayList<>();
  private boolean compactedSinceLastWrite;

  JournalTap(Stage stage, int node) {
    this.stage = stage;
    this.node = node;
  }

  /**
   * The host for a new process. Its recovery may store what the last one wrote and never synced.
   */
  Host around(Host host) {
    journals.forEach(Journal::noteSynced);
    journals.clear();
    if (compactedSinceLastWrite) {
      compactedSinceLastWrite = false;
      noteRecoverable();
    }
    stage.copies().restarted(node, stage.world().nowMicros());
    return new Forwarding.ToHost(host) {
      // A mirror has another region's journals, whose agents have the same numbers.
      @Override
      public Disk disk(String folder) {
        Disk disk = super.disk(folder);
        return folder.startsWith(MirrorKeeper.FOLDER)
            ? disk
            : new TappedDisk(
                new SegmentTap(
                    disk, item -> stage.copies().synced(item, node, stage.world().nowMicros())));
      }
    };
  }

  /**
   * Compaction can store a commit's evidence before its journal does, so this reads a copy of the
   * disk.
   */
  private void noteRecoverable() {
    for (int stripe = 0; stripe < stage.setup().placement().stripes(); stripe++) {
      EvidenceStore store = storeOf(stage.world().machine(stage.machineOf(node)), stripe);
      for (int agent = 0; agent < stage.logs().size(); agent++) {
        for (Copies.Item item :
            Copies.Item.all(
                agent,
                store.heldEvents(agent).minus(store.expiry().events(agent)),
                store.heldWindows(agent).minus(store.expiry().windows(agent)))) {
          stage.copies().synced(item, node, stage.world().nowMicros());
        }
      }
    }
  }

  /** Recovers a stripe's store from a copy of the machine's disk. */
  static EvidenceStore storeOf(Machine machine, int stripe) {
    Machine scratch = new World(0).addMachine();
    scratch.disk().restore(machine.disk().image());
    scratch.restart();
    return DiskStore.open(scratch.host(), scratch.host().newLoop("audit"), "stripe-" + stripe);
  }

  private final class TappedDisk extends Forwarding.ToDisk {
    TappedDisk(Disk disk) {
      super(disk);
    }

    @Override
    public DiskFile open(String name) {
      DiskFile file = super.open(name);
      return name.startsWith("journal-") ? new Journal(file) : file;
    }

    @Override
    public void rename(String from, String to) {
      compactedSinceLastWrite |= to.startsWith("index-");
      super.rename(from, to);
      if (to.equals("bases")) {
        ByteReader in = new ByteReader(Objects.requireNonNull(readAll(to)));
        in.u8();
        in.list(LogBase::read).forEach(stage.copies()::stored);
      }
    }
  }

  private final class Journal extends Forwarding.ToFile implements JournalFrame.Records {
    private final List<Copies.Item> unsynced = new ArrayList<>();
    private boolean whole = true;

    Journal(DiskFile file) {
      super(file);
      journals.add(this);
    }

    @Override
    public void write(long offset, ByteBuffer bytes) {
      long salt = bytes.remaining() < Long.BYTES ? 0 : bytes.getLong(bytes.position());
      byte[] frame = new byte[salt == 0 ? 0 : bytes.remaining()];
      bytes.get(bytes.position(), frame);
      // A write that throws has stored nothing, and is no copy.
      super.write(offset, bytes);
      if (salt != 0) {
        JournalFrame.replay(frame, salt, this);
        compactedSinceLastWrite = false;
      }
    }

    /** A failed sync may have dropped its writes, and recovery reads nothing beyond that hole. */
    @Override
    public void sync() {
      boolean wasWhole = whole;
      whole = false;
      super.sync();
      whole = wasWhole;
      if (whole) {
        noteSynced();
      }
    }

    @Override
    public void add(EncodedBatch batch, boolean supersedes) {
      int agent = batch.agent();
      for (long n = batch.first(); n <= batch.last(); n++) {
        unsynced.add(batch.isMarker() ? Copies.Item.marker(agent, n) : Copies.Item.event(agent, n));
      }
    }

    void noteSynced() {
      unsynced.forEach(item -> stage.copies().synced(item, node, stage.world().nowMicros()));
      unsynced.clear();
    }
  }
}
