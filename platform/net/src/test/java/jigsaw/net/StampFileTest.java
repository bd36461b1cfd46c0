package jigsaw.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import jigsaw.core.stamp.Stamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StampFileTest {
  @Test
  void aRowHasTheLayoutThatTheBenchmarkReads(@TempDir Path folder) throws IOException {
    Path path = folder.resolve("1.stamps");
    long beforeMicros = System.currentTimeMillis() * 1000;
    new StampFile(path).add(Stamp.READ, Stamp.Of.MARKER, -7, 11, 12);

    try (InputStream in = Files.newInputStream(path)) {
      ByteBuffer rows = ByteBuffer.wrap(in.readNBytes(64)).order(ByteOrder.LITTLE_ENDIAN);
      assertThat(rows.getLong()).isBetween(beforeMicros, (System.currentTimeMillis() + 1) * 1000);
      assertThat(rows.getLong()).isEqualTo(11);
      assertThat(rows.getLong()).isEqualTo(12);
      assertThat(rows.getInt()).isEqualTo(-7);
      assertThat(rows.getShort()).isEqualTo((short) Thread.currentThread().threadId());
      assertThat(Stamp.values()[rows.get()]).isEqualTo(Stamp.READ);
      assertThat(Stamp.Of.values()[rows.get()]).isEqualTo(Stamp.Of.MARKER);
      assertThat(rows.getLong()).as("the next row's time").isZero();
    }
  }
}
