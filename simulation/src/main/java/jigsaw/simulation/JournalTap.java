package jigsaw.simulation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import jigsaw.store.DiskStore;
import jigsaw.store.EvidenceStore;
import jigsaw.store.JournalFrame;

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
    return new TappedHost(host, this);
  }

  /**
   * Compaction can store a commit's evidence before its journal does, so this reads a copy of the
   * disk.
   */
  private void noteRecoverable() {
    Machine scratch = new World(0).addMachine();
    scratch.disk().restore(stage.world().machine(node).disk().image());
    scratch.restart();
    for (int stripe = 0; stripe < stage.setup().placement().stripes(); stripe++) {
      EvidenceStore store =
          DiskStore.open(scratch.host(), scratch.host().newLoop("audit"), "stripe-" + stripe);
      for (int agent = 0; agent < stage.setup().agentCount(); agent++) {
        for (Copies.Item item :
            Copies.Item.all(agent, store.heldEvents(agent), store.heldWindows(agent))) {
          stage.copies().synced(item, node, stage.world().nowMicros());
        }
      }
    }
  }

  private record TappedHost(Host host, JournalTap tap) implements Host {
    @Override
    public Loop newLoop(String name) {
      return host.newLoop(name);
    }

    @Override
    public Loop newWorker(String name) {
      return host.newWorker(name);
    }

    @Override
    public Disk disk(String folder) {
      return new TappedDisk(host.disk(folder), tap);
    }

    @Override
    public RandomGenerator newRandom() {
      return host.newRandom();
    }
  }

  private record TappedDisk(Disk disk, JournalTap tap) implements Disk {
    @Override
    public DiskFile open(String name) {
      DiskFile file = disk.open(name);
      return name.startsWith("journal-") ? tap.new Journal(file) : file;
    }

    @Override
    public List<String> list() {
      return disk.list();
    }

    @Override
    public void rename(String from, String to) {
      tap.compactedSinceLastWrite |= to.startsWith("index-");
      disk.rename(from, to);
    }

    @Override
    public void delete(String name) {
      disk.delete(name);
    }

    @Override
    public void syncFolder() {
      disk.syncFolder();
    }

    @Override
    public long freeBytes() {
      return disk.freeBytes();
    }
  }

  private final class Journal implements DiskFile, JournalFrame.Records {
    private final DiskFile file;
    private final List<Copies.Item> unsynced = new ArrayList<>();

    Journal(DiskFile file) {
      this.file = file;
      journals.add(this);
    }

    @Override
    public void write(long offset, ByteBuffer bytes) {
      long salt = bytes.remaining() < Long.BYTES ? 0 : bytes.getLong(bytes.position());
      if (salt != 0) {
        byte[] frame = new byte[bytes.remaining()];
        bytes.get(bytes.position(), frame);
        JournalFrame.replay(frame, salt, this);
        compactedSinceLastWrite = false;
      }
      file.write(offset, bytes);
    }

    @Override
    public void sync() {
      file.sync();
      noteSynced();
    }

    @Override
    public void add(EventBatch batch, boolean supersedes) {
      batch.events().forEach(event -> unsynced.add(Copies.Item.event(batch.agent(), event.seq())));
    }

    @Override
    public void add(Marker marker, boolean supersedes) {
      unsynced.add(Copies.Item.marker(marker.agent(), marker.window()));
    }

    @Override
    public int read(long offset, ByteBuffer into) {
      return file.read(offset, into);
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public void truncate(long size) {
      file.truncate(size);
    }

    @Override
    public void close() {
      file.close();
    }

    void noteSynced() {
      unsynced.forEach(item -> stage.copies().synced(item, node, stage.world().nowMicros()));
      unsynced.clear();
    }
  }
}
