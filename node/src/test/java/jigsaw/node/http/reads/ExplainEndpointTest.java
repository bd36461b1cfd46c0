package jigsaw.node.http.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.files.text.Json;
import jigsaw.regions.merge.RegionPart;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

class ExplainEndpointTest {
  @ParameterizedTest
  @CsvSource({
    "home violation, home clear",
    "home unknown, home clear",
    "home violation, home unknown",
    "home violation, guest violation",
    "home clear, guest violation",
    "guest violation, home unknown"
  })
  void ofTwoRegionsAnswersTheFirstIsGiven(String given, String passedOver) {
    List<RegionPart> parts = Stream.of(given, passedOver).map(this::partOf).toList();

    assertThat(ExplainEndpoint.bestOf(parts)).contains(parts.getFirst());
    assertThat(ExplainEndpoint.bestOf(parts.reversed())).contains(parts.getFirst());
  }

  private RegionPart partOf(String words) {
    ObjectNode document = Json.MAPPER.createObjectNode().put("at_home", words.startsWith("home"));
    document.putObject("verdict").put("answer", words.substring(words.indexOf(' ') + 1));
    return new RegionPart(words, false, document);
  }
}
