package jigsaw.operator.alert;

import java.io.IOException;
import tools.jackson.databind.JsonNode;

/** Copies one member's deliveries. Their numbers hold only within one run of that member. */
final class DeliveryCopier {
  interface Member {
    /** See {@link Deliveries#describeAfter}. */
    JsonNode pageAfter(long number) throws IOException;
  }

  private final Deliveries into;
  private String run = "";
  private long through;

  DeliveryCopier(Deliveries into) {
    this.into = into;
  }

  /** Takes all that is new, and returns the last page. */
  synchronized JsonNode copyFrom(Member member) throws IOException {
    while (true) {
      JsonNode page = member.pageAfter(through);
      into.addAll(page);
      boolean restarted = through != 0 && !page.path("run").asString("").equals(run);
      run = page.path("run").asString("");
      through = restarted ? 0 : page.path("through").asLong();
      if (!restarted && !page.path("more").asBoolean()) {
        return page;
      }
    }
  }
}
