package jigsaw.cli.cluster;

import java.util.concurrent.Callable;
import jigsaw.cli.io.OrderOptions;
import jigsaw.files.text.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "retention",
    description =
        "Sets for how long evidence is kept after it arrives. What a verdict needs stays.")
public final class RetentionCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "KEEP",
      description = "Such as 30d or 12h; or 'forever', as in a new cluster.")
  private String keep = "";

  @Mixin private OrderOptions order = new OrderOptions();

  @Override
  public Integer call() {
    order.send("retention-set", Json.MAPPER.createObjectNode().put("keep", keep));
    return 0;
  }
}
