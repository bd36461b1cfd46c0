package jigsaw.regions.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.bytes.Release;
import jigsaw.schema.image.ImageChange;
import jigsaw.schema.image.ImageChanges;
import org.junit.jupiter.api.Test;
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
  @CsvSource({"3, 78", "4, 28b52ffd"})
  void zstdWaitsForTheFinalizeAndBothFormsAreRead(int format, String magic) {
    Release release = new Release("test", FormatChange.ZSTD_MIRRORS.format());
    release.use(format);
    ByteString[] packed = {ByteString.EMPTY};
    release.run(() -> packed[0] = PackedChanges.pack(CHANGES));

    assertThat(packed[0].startsWith(ByteString.fromHex(magic))).isTrue();
    assertThat(packed[0].size()).isLessThan(OwedBytes.PART_BYTES / 100);
    assertThat(PackedChanges.unpack(packed[0])).isEqualTo(CHANGES);
    assertThatThrownBy(() -> PackedChanges.unpack(packed[0].substring(0, packed[0].size() - 3)))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void aFrameThatWouldFillTheMemoryIsRefused() {
    ByteString huge = ByteString.copyFrom(Zstd.compress(new byte[3 * OwedBytes.PART_BYTES]));
    assertThatThrownBy(() -> PackedChanges.unpack(huge)).isInstanceOf(MalformedException.class);
  }
}
