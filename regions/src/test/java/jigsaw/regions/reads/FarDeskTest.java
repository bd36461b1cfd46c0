package jigsaw.regions.reads;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import jigsaw.schema.view.SliceVersion;
import jigsaw.schema.view.ViewQuestion;
import org.junit.jupiter.api.Test;

class FarDeskTest {
  private static final List<String> PAGES = List.of("a", "b", "c", "d");

  private final FarDesk desk =
      new FarDesk(
          _ -> {
            Iterator<String> pages = PAGES.iterator();
            return () -> new FarDesk.Piece(ByteString.copyFromUtf8(pages.next()), !pages.hasNext());
          },
          SliceVersion::getDefaultInstance);

  @Test
  void aRequestThatComesTwiceSkipsNoPiece() {
    FarCalls twice =
        new FarCalls() {
          @Override
          public CompletableFuture<byte[]> call(String region, byte[] request) {
            return desk.answer(request)
                .thenCompose(first -> desk.answer(request).handle((_, _) -> first));
          }

          @Override
          public void serve(Function<byte[], CompletableFuture<byte[]>> service) {}
        };

    List<String> read = new ArrayList<>();
    try (FarAnswer answer = new FarAnswer(twice, "east", ViewQuestion.getDefaultInstance())) {
      while (answer.hasNext()) {
        read.add(new String(answer.next(), StandardCharsets.UTF_8));
      }
    }

    assertThat(read).isEqualTo(PAGES);
  }
}
