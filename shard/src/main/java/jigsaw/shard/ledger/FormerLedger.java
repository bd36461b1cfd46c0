package jigsaw.shard.ledger;

import java.util.function.Supplier;
import jigsaw.host.Disk;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import org.jspecify.annotations.Nullable;

/** Gives out a ledger that this node kept as a member, which the present members may still need. */
public final class FormerLedger {
  private final Supplier<Disk> disk;
  private @Nullable LedgerFile file;

  private FormerLedger(Supplier<Disk> disk) {
    this.disk = disk;
  }

  /** Answers on the worker, until a member of that shard is opened here and takes over. */
  public static void offer(Host host, Peers peers, int shard, Loop worker) {
    FormerLedger former = new FormerLedger(() -> host.disk(Ledger.folderOf(shard)));
    LedgerRepair.onlyAnswer(peers, shard, worker, former::file);
  }

  private @Nullable LedgerFile file() {
    if (file == null && !disk.get().list().isEmpty()) {
      file = new LedgerFile(disk.get());
    }
    return file;
  }
}
