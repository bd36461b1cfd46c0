package jigsaw.cli.agent;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import jigsaw.cli.io.ClusterOption;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterFolder;
import jigsaw.files.text.InputException;
import jigsaw.net.NettyHost;
import jigsaw.net.link.SquadRelay;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "relay",
    description =
        "Passes other robots' links on to the cluster. They give it as 'agent run --via'.")
public final class RelayCommand implements Callable<Integer> {

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--listen",
      paramLabel = "[ADDRESS:]PORT",
      required = true,
      description = "Where agents reach it. By default on every address.")
  private String listen = "";

  @Override
  public Integer call() throws InterruptedException {
    ClusterFolder folder = cluster.folder();

    InetSocketAddress address = Addresses.resolved("--listen", listen, "0.0.0.0");
    try (NettyHost host = new NettyHost(folder.path());
        SquadRelay relay =
            new SquadRelay(address, directoryOf(folder, host)::addressOf, RelayCommand::say)) {
      say("Relaying on port " + relay.port() + ".");
      relay.serve();
    } catch (IOException e) {
      throw InputException.of("--listen " + listen, e);
    }
    return 0;
  }

  private static NodeDirectory directoryOf(ClusterFolder folder, NettyHost host) {
    NodeDirectory directory =
        new NodeDirectory(folder, host.newLoop("directory"), RelayCommand::say);
    directory.follow();
    return directory;
  }

  private static void say(String message) {
    System.err.println(Output.printable(message));
  }
}
