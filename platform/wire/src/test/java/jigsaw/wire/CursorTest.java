package jigsaw.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Base64;
import java.util.List;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import org.junit.jupiter.api.Test;

class CursorTest {
  private static final Cursor CURSOR = new Cursor(-77, List.of(5L, 300L));

  @Test
  void aCursorWithAnyByteChangedIsRefused() {
    assertThat(Cursor.parse(CURSOR.text())).isEqualTo(CURSOR);
    byte[] whole = Base64.getUrlDecoder().decode(CURSOR.text());
    for (int at = 0; at < whole.length; at++) {
      for (int change = 1; change < 256; change++) {
        byte[] damaged = whole.clone();
        damaged[at] = (byte) (damaged[at] ^ change);
        assertThatThrownBy(() -> Cursor.parse(textOf(damaged)))
            .isInstanceOf(MalformedException.class);
      }
    }
  }

  @Test
  void aCursorOfAnEarlierReleaseIsRead() {
    byte[] earlier = new ByteWriter().u8(1).int64(-77).varint(2).varint(5).varint(300).toBytes();

    assertThat(Cursor.parse(textOf(earlier))).isEqualTo(CURSOR);
  }

  private static String textOf(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
