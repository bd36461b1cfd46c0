package jigsaw.operator.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

class DeliveryCopierTest {
  private final Deliveries copy = new Deliveries();
  private final DeliveryCopier copier = new DeliveryCopier(copy);

  @Test
  void aMemberThatRestartsWithASlowClockIsStillCopied() throws IOException {
    Deliveries slow = new Deliveries();
    slow.add("after the restart", 2);
    Deliveries before = new Deliveries();
    before.add("before", 1);
    before.add("just before", 1);
    copyFrom(before);

    copyFrom(slow);

    assertThat(copy.atMs("after the restart")).isEqualTo(2);
    assertThat(copyFrom(slow).path("delivered")).isEmpty();
  }

  private JsonNode copyFrom(Deliveries member) throws IOException {
    return copier.copyFrom(
        after -> {
          ObjectNode page = JsonNodeFactory.instance.objectNode();
          member.describeAfter(after, page);
          return page;
        });
  }
}
