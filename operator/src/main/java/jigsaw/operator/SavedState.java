package jigsaw.operator;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file whose content can be worked out again, so damage to it costs only time. Gzip checksums it.
 */
public record SavedState(Disk disk, String name) {
  private static final Logger LOG = LoggerFactory.getLogger(SavedState.class);

  public void load(Consumer<ByteReader> restore) {
    byte[] saved = disk.readAll(name);
    if (saved == null) {
      return;
    }
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(saved))) {
      restore.accept(new ByteReader(in.readAllBytes()));
    } catch (IOException | MalformedException e) {
      LOG.warn("{} is damaged and is made again: {}", name, e.getMessage());
    }
  }

  public void save(ByteWriter content) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try {
      try (OutputStream out = new GZIPOutputStream(packed)) {
        out.write(content.array(), 0, content.size());
      }
      disk.replace(name, packed.toByteArray());
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("{} could not be saved: {}", name, e.getMessage());
    }
  }
}
