package jigsaw.cli.load;

import java.io.Console;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import jigsaw.cli.io.Output;
import jigsaw.files.text.InputException;
import jigsaw.swarm.demo.Demo;
import jigsaw.swarm.demo.RegionsDemo;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = {
      "Starts a local cluster and a jammed, attacked fleet, and shows the verdicts.",
      "At a terminal, the cluster and its console then stay up until Ctrl-C."
    })
public final class DemoCommand implements Callable<Integer> {
  @Option(names = "--seed", paramLabel = "N", description = "The fleet's seed (default: 1).")
  private long seed = 1;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first port (default: free ones).")
  private int basePort;

  @Option(names = "--regions", description = "Show two regions that are cut apart, and heal.")
  private boolean regions;

  @Option(
      names = "--unless-breach",
      description = "The robots ask before each action, and are stopped before they break a rule.")
  private boolean unlessBreach;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Output out = new Output();
    boolean stay = Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    Consumer<String> show =
        text -> {
          out.text(text);
          out.flush();
        };
    if (regions && unlessBreach) {
      throw new InputException("--unless-breach", 0, "it cannot be shown together with --regions");
    } else if (regions) {
      RegionsDemo.run(seed, basePort, stay, show, System.err::println);
    } else {
      Demo.run(seed, basePort, stay, unlessBreach, show, System.err::println);
    }
    return 0;
  }
}
