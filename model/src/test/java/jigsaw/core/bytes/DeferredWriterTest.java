package jigsaw.core.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeferredWriterTest {
  /** Their owner holds them until its next snapshot, which may be days away. */
  @Test
  void finishedPiecesHoldNoBuffer() {
    DeferredWriter out = new DeferredWriter();
    List<WeakReference<byte[]>> buffers = new ArrayList<>();
    DeferredWriter.Pieces pieces =
        out.later(2, (to, _) -> buffers.add(new WeakReference<>(to.raw(new byte[1000]).array())));

    assertThat(out.toBytes()).hasSize(2000);

    System.gc();
    assertThat(buffers).allMatch(buffer -> buffer.refersTo(null));
    pieces.keep(0);
    assertThat(buffers).hasSize(2);
  }
}
