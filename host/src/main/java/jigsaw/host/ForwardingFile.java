package jigsaw.host;

import java.nio.ByteBuffer;

/** A file that does what another does, for a subclass to intervene in part of that. */
public abstract class ForwardingFile implements DiskFile {
  private final DiskFile file;

  protected ForwardingFile(DiskFile file) {
    this.file = file;
  }

  @Override
  public void write(long offset, ByteBuffer bytes) {
    file.write(offset, bytes);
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
  public void sync() {
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }
}
