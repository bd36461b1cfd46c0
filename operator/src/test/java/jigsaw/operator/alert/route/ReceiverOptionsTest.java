package jigsaw.operator.alert.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import jigsaw.files.text.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiverOptionsTest {
  /** The expected value is from Python's hmac. */
  @Test
  void theSignatureCoversTheTimeAndTheBody() {
    assertThat(
            new ReceiverOptions(Map.of(), "0123456789abcdef", "")
                .signatureOf("{}".getBytes(StandardCharsets.UTF_8), 1_799_128_800_999L))
        .containsEntry("Jigsaw-Timestamp", "1799128800")
        .containsEntry(
            "Jigsaw-Signature",
            "sha256=d6d5ec3bd4a7217312376c66336cf11b82e59953b7de68d2960286ad69417409");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'headers':{'Key':'hush\\r\\nOther: x'}}",
        "{'headers':{'Bearer hush':'x'}}",
        "{'headers':{'Host':'hush'}}",
        "{'headers':{'key':'hush','KEY':'hush'}}",
        "{'headers':['hush']}",
        "{'secret':'hush'}",
        "{'proxy':'http://me:hush@proxy:3128'}",
        "{'proxy':'http://proxy:99999'}"
      })
  void aBadOptionIsRefusedWithoutItsValue(String order) {
    assertThatThrownBy(() -> ReceiverOptions.of(Json.MAPPER.readTree(order.replace('\'', '"'))))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageNotContaining("hush");
  }
}
