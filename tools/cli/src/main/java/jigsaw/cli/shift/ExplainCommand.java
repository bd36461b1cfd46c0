package jigsaw.cli.shift;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.PagedList;
import jigsaw.cli.io.ReadOptions;
import jigsaw.client.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "explain",
    description = "Shows a Violation's events, an Unknown's blockers, or what a Clear rests on.")
public final class ExplainCommand implements Callable<Integer> {
  @Mixin private VerdictAddress address = new VerdictAddress();
  @Mixin private ReadOptions cluster = new ReadOptions();

  @Option(names = "--json", description = "Print each page as one line of JSON.")
  private boolean json;

  @Option(
      names = "--all",
      description = "List every event in a Violation's ranges, and every sealed agent of a Clear.")
  private boolean all;

  @Option(
      names = "--share",
      paramLabel = "REGION",
      description =
          "For a zone that regions sum up: print the pieces behind this one's totals, as JSON.")
  private String share = "";

  @Override
  public Integer call() {
    ClusterClient client = cluster.connect();
    String at = Long.toString(address.timeMs(client));
    try (Output out = new Output()) {
      if (json || !share.isEmpty()) {
        List<String> query =
            new ArrayList<>(ExplanationText.query(address.rule, address.place, at, all));
        if (!share.isEmpty()) {
          query.addAll(List.of("share", share));
        }
        ClusterClient.requireWhole(
            PagedList.forEach(client, "explain", query, page -> out.data(page.toString())),
            "some agents are not listed");
      } else {
        new ExplanationText(client, all, out).print(address.rule, address.place, at);
      }
    }
    return 0;
  }
}
