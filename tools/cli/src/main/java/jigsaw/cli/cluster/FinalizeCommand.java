package jigsaw.cli.cluster;

import java.util.concurrent.Callable;
import jigsaw.cli.io.OrderOptions;
import jigsaw.files.text.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "finalize",
    description =
        "Ends an upgrade: the new release's format comes into use, and no node can go back.")
final class FinalizeCommand implements Callable<Integer> {
  @Mixin private OrderOptions order = new OrderOptions();

  @Override
  public Integer call() {
    order.send("finalize", Json.MAPPER.createObjectNode());
    return 0;
  }
}
