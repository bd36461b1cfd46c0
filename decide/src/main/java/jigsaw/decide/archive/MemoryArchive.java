package jigsaw.decide.archive;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** An archive without a disk. A decider that is given one answers its own archive reads. */
public final class MemoryArchive implements Archive {
  private final List<byte[]> pages = new ArrayList<>();

  @Override
  public long append(byte[] page) {
    pages.add(page);
    return pages.size() - 1L;
  }

  public byte[] read(long address) {
    return pages.get((int) address);
  }

  public void write(ByteWriter out) {
    out.list(pages, (page, to) -> to.blob(page));
  }

  public void restore(ByteReader in) {
    pages.addAll(in.list(ByteReader::blob));
  }
}
