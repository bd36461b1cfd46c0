package jigsaw.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MapTilesTest {
  @Test
  void thePageMayLoadOnlyImagesFromOnlyThatServer() {
    MapTiles tiles = new MapTiles("https://maps.example:8443/{z}/{x}/{-y}.png?key=secret", "", 18);

    assertThat(Console.policy(Optional.empty()))
        .contains("default-src 'self';")
        .doesNotContain("http");
    assertThat(Console.policy(Optional.of(tiles)))
        .isEqualTo(
            Console.policy(Optional.empty())
                .replace("img-src 'self' data:", "img-src 'self' data: https://maps.example:8443"))
        .contains("maps.example");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "https://maps.example/{z}/{x}.png",
        "https://maps.example/{z}/{x}/{y}{key}.png",
        "https://{s}.maps.example/{z}/{x}/{y}.png",
        "https://*/{z}/{x}/{y}.png",
        "https://maps.example;script-src/{z}/{x}/{y}.png",
        "https://user:word@maps.example/{z}/{x}/{y}.png",
        "http://maps.example/{z}/{x}/{y}.png",
        "http://localhost.example/{z}/{x}/{y}.png",
        "/{z}/{x}/{y}.png"
      })
  void anAddressThatCannotWorkOrWouldWidenThePolicyIsRefused(String url) {
    assertThatIllegalArgumentException().isThrownBy(() -> new MapTiles(url, "", 18));
  }
}
