package jigsaw.simulation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogKind;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.host.Forwarding;
import org.jspecify.annotations.Nullable;

/**
 * Notes the evidence of each new segment, once it, its index and their names are synced. Blocks
 * that repair ships are in no journal, so {@link JournalTap} does not see them.
 */
final class SegmentTap extends Forwarding.ToDisk {
  private final Consumer<Copies.Item> synced;
  private @Nullable Written segment;
  private @Nullable Written index;
  private boolean named;

  SegmentTap(Disk disk, Consumer<Copies.Item> synced) {
    super(disk);
    this.synced = synced;
  }

  @Override
  public DiskFile open(String name) {
    DiskFile file = super.open(name);
    boolean isNewIndex = segment != null && index == null && name.matches("index-(\\w+)-\\1\\W.*");
    return isNewIndex || name.matches("segment-[\\w-]+") ? new Written(file, isNewIndex) : file;
  }

  @Override
  public void rename(String from, String to) {
    super.rename(from, to);
    named |= index != null && to.startsWith("index-");
  }

  @Override
  public void syncFolder() {
    super.syncFolder();
    if (named && segment != null && index != null) {
      if (segment.isSynced && index.isSynced) {
        index.listed.forEach(synced);
      }
      segment = null;
      index = null;
      named = false;
    }
  }

  private final class Written extends Forwarding.ToFile {
    final List<Copies.Item> listed = new ArrayList<>();
    private final boolean isIndex;
    private boolean listsEnded;
    boolean isSynced;

    Written(DiskFile file, boolean isIndex) {
      super(file);
      this.isIndex = isIndex;
    }

    @Override
    public void write(long offset, ByteBuffer bytes) {
      isSynced = false;
      // An index gets its agents' lists first, and then the directory at its start.
      listsEnded |= offset == 0;
      if (!isIndex) {
        segment = this;
      } else {
        index = this;
        byte[] lists = new byte[listsEnded ? 0 : bytes.remaining()];
        bytes.get(bytes.position(), lists);
        read(new ByteReader(lists));
      }
      super.write(offset, bytes);
    }

    private void read(ByteReader in) {
      for (; in.remaining() > 0; in.skip(Checksums.BYTES)) {
        int agent = in.index();
        EntryRanges entries = EntryRanges.none();
        for (int blocks = in.count(); blocks > 0; blocks--) {
          // After the kinds of log comes a form for events with a third time, of late records.
          int form = in.index(LogKind.values().length + 1);
          boolean hasThirdTime = form == LogKind.values().length;
          LogKind log = hasThirdTime ? LogKind.EVENTS : LogKind.values()[form];
          long first = in.varint();
          entries.of(log).add(first, first + in.varint() - 1);
          // The times, the generation, the offset and the length.
          for (int field = 0; field < (hasThirdTime ? 6 : 5); field++) {
            in.varint();
          }
        }
        listed.addAll(Copies.Item.all(agent, entries.events(), entries.windows()));
      }
    }

    @Override
    public void sync() {
      super.sync();
      isSynced = true;
    }
  }
}
