package jigsaw.regions.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.bytes.Release;
import jigsaw.schema.image.ImageChange;
import jigsaw.schema.image.ImageChanges;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackedChangesTest {
  private static final ImageChanges CHANGES =
      ImageChanges.newBuilder()
          .addChanges(
              ImageChange.newBuilder()
                  .setName("journal-1-1")
                  .setWrite(ByteString.copyFrom(new byte[OwedBytes.PART_BYTES])))
          .build();

  @ParameterizedTest
  @CsvSource({"3, true, 78", "4, false, 78", "4, true, 28b52ffd"})
  void zstdWaitsForTheFinalizeAndTheKeeperAndBothFormsAreRead(
      int format, boolean keeperTakesZstd, String magic) {
    ByteString[] packed = {ByteString.EMPTY};
    at(format).run(() -> packed[0] = PackedChanges.pack(CHANGES, keeperTakesZstd));

    assertThat(packed[0].startsWith(ByteString.fromHex(magic))).isTrue();
    assertThat(packed[0].size()).isLessThan(OwedBytes.PART_BYTES / 100);
    assertThat(PackedChanges.unpack(packed[0])).isEqualTo(CHANGES);
    assertThatThrownBy(() -> PackedChanges.unpack(packed[0].substring(0, packed[0].size() - 3)))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void aHostThatCannotLoadTheLibraryDeflatesAndAsksForTheSame(@TempDir Path folder)
      throws IOException, InterruptedException {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + folder.resolve("missing"),
                "-cp",
                System.getProperty("java.class.path"),
                WithoutLibrary.class.getName())
            .redirectErrorStream(true)
            .start();
    String said = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(child.waitFor()).as(said).isZero();
  }

  /** A library is loaded once for each process, so this runs in its own. */
  static final class WithoutLibrary {
    private WithoutLibrary() {}

    static void main() {
      at(FormatChange.ZSTD_MIRRORS.format())
          .run(
              () -> {
                assertThat(PackedChanges.unpack(PackedChanges.pack(CHANGES, true)))
                    .isEqualTo(CHANGES);
                assertThat(PackedChanges.usesZstd()).isFalse();
              });
    }
  }

  private static Release at(int format) {
    Release release = new Release("test", FormatChange.ZSTD_MIRRORS.format());
    release.use(format);
    return release;
  }

  @Test
  void aFrameThatWouldFillTheMemoryIsRefused() {
    ByteString huge = ByteString.copyFrom(Zstd.compress(new byte[3 * OwedBytes.PART_BYTES]));
    assertThatThrownBy(() -> PackedChanges.unpack(huge)).isInstanceOf(MalformedException.class);
  }
}
