package jigsaw.consensus;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.RecordFrames;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.host.sim.SimHost;

/**
 * A state machine shaped like a shard's: the snapshot holds only a count, and the values lie in a
 * ledger file, which it syncs on a worker and fetches from peers.
 */
public final class LedgerMachine implements StateMachine {
  private static final String TOPIC = "ledger";

  final Group group;
  public int count;
  public int appliedSinceStart;
  int restores;
  int stepsLeft;

  private final SimCluster cluster;
  private final SimHost host;
  private final Peers peers;
  private final Loop worker;
  private final DiskFile ledger;
  private final DiskFile syncedCount;
  private int validCount;
  private Runnable complete = () -> {};

  LedgerMachine(SimCluster cluster, SimHost host, Group group) {
    this.cluster = cluster;
    this.group = group;
    this.host = host;
    peers = host.peers();
    worker = host.newWorker("ledger");
    Disk disk = host.disk("ledger");
    ledger = disk.open("values");
    syncedCount = disk.open("synced");
    disk.syncFolder();
    RecordFrames.readAll(disk.readAll("synced")).forEach(record -> validCount = record.int32());
    peers.listen(TOPIC, group.loop(), (node, run, message) -> receive(node, message));
  }

  /** Keeps the member's loop in one task. In the simulation only a sync takes time. */
  public void holdLoop(long forMs) {
    cluster.world.machine(peers.self()).disk().holdSyncs(forMs);
    group.loop().execute(ledger::sync);
  }

  @Override
  public void apply(long index, byte[] entry) {
    int wholeBytes = 8 + cluster.entryPaddingBytes;
    cluster.check(
        wholeBytes <= Group.MAX_ENTRY_BYTES || entry.length == wholeBytes, "an entry lost bytes");
    appliedSinceStart++;
    host.spend(cluster.nanosPerEntry);
    cluster.applied(count, new ByteReader(entry).int64());
    ledger.write(8L * count++, ByteBuffer.wrap(entry, 0, 8));
    validCount = Math.max(validCount, count);
  }

  @Override
  public Image snapshot() {
    ByteWriter state = new ByteWriter().int32(count).raw(new byte[cluster.snapshotPaddingBytes]);
    return state::toBytes;
  }

  @Override
  public void snapshotSoon(Consumer<Image> taken) {
    Image image = snapshot();
    stepsLeft = cluster.stepsPerImage;
    group
        .slices()
        .repeat(
            () -> {
              if (--stepsLeft <= 0) {
                taken.accept(image);
              }
              return stepsLeft > 0;
            });
  }

  @Override
  public void sync(Runnable synced) {
    byte[] record = RecordFrames.append(new ByteWriter(), out -> out.int32(validCount)).toBytes();
    worker.execute(
        () -> {
          ledger.sync();
          syncedCount.write(0, ByteBuffer.wrap(record));
          syncedCount.sync();
          synced.run();
        });
  }

  @Override
  public void restore(byte[] snapshot, Runnable nowComplete) {
    cluster.check(snapshot.length == 4 + cluster.snapshotPaddingBytes, "a snapshot lost bytes");
    count = new ByteReader(snapshot).int32();
    complete = nowComplete;
    fetch(++restores);
  }

  @Override
  public void onRoleChange() {
    if (group.serving()) {
      ByteReader values = new ByteReader(values(count));
      for (int position = 0; position < count; position++) {
        cluster.applied(position, values.int64());
      }
    }
    if (group.leading()) {
      cluster.leads(peers.self(), group.status().term());
    }
  }

  private void fetch(int restore) {
    if (restore != restores) {
      return;
    }
    if (validCount >= count) {
      Runnable current = complete;
      sync(() -> group.loop().execute(current));
      return;
    }
    for (int node = 0; node < cluster.world.machines().size(); node++) {
      peers.send(node, TOPIC, new byte[0]);
    }
    group.loop().schedule(100_000, () -> fetch(restore));
  }

  private void receive(int node, byte[] message) {
    if (message.length == 0 && validCount > 0) {
      peers.send(node, TOPIC, values(validCount));
    } else if (validCount < count && message.length / 8 >= count) {
      ledger.write(0, ByteBuffer.wrap(message));
      validCount = message.length / 8;
    }
  }

  private byte[] values(int howMany) {
    byte[] bytes = new byte[8 * howMany];
    ledger.read(0, ByteBuffer.wrap(bytes));
    return bytes;
  }
}
