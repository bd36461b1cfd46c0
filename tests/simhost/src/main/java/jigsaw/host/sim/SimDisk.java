package jigsaw.host.sim;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;

/** One process's view of a {@link SimFolder}. */
record SimDisk(SimHost host, Drive drive, SimFolder folder) implements Disk {
  @Override
  public DiskFile open(String name) {
    Inode file = folder.files().get(name);
    if (file == null) {
      drive.operate(host);
      file = folder.create(name);
    }
    return new OpenFile(name, file);
  }

  @Override
  public List<String> list() {
    return List.copyOf(folder.files().keySet());
  }

  @Override
  public void rename(String from, String to) {
    drive.operate(host);
    folder.rename(from, to);
  }

  @Override
  public void delete(String name) {
    drive.operate(host);
    folder.delete(name);
  }

  @Override
  public void syncFolder() {
    drive.operate(host);
    drive.sync(folder.unsynced());
  }

  @Override
  public long freeBytes() {
    return drive.freeBytes();
  }

  private final class OpenFile implements DiskFile {
    private final String name;
    private final Inode inode;
    private boolean closed;

    OpenFile(String name, Inode inode) {
      this.name = name;
      this.inode = inode;
    }

    @Override
    public void write(long offset, ByteBuffer bytes) {
      drive.awaitWrite();
      drive.operate(host);
      drive.reserve(offset + bytes.remaining() - size());
      drive.written(inode, offset);
      file().write(offset, bytes);
    }

    @Override
    public int read(long offset, ByteBuffer into) {
      drive.read(inode, offset);
      return file().content().read(offset, into);
    }

    @Override
    public long size() {
      return file().content().size();
    }

    @Override
    public void truncate(long size) {
      drive.operate(host);
      file().truncate(size);
    }

    @Override
    public void sync() {
      drive.operate(host);
      drive.sync(file().unsynced());
    }

    @Override
    public void close() {
      closed = true;
    }

    private Inode file() {
      if (closed) {
        throw new UncheckedIOException(new IOException(name + " is closed"));
      }
      return inode;
    }
  }
}
