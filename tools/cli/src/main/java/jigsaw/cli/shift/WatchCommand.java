package jigsaw.cli.shift;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.ReadOptions;
import jigsaw.client.ClusterClient;
import jigsaw.client.FeedRecord;
import jigsaw.client.FeedSubscription;
import jigsaw.core.bytes.MalformedException;
import jigsaw.files.text.InputException;
import jigsaw.wire.Cursor;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "watch",
    description = "Prints verdicts as they are decided. It follows failovers and misses nothing.")
public final class WatchCommand implements Callable<Integer> {
  @Mixin private ReadOptions cluster = new ReadOptions();

  @Option(names = "--json", description = "Print one JSON record a line, each with its cursor.")
  private boolean json;

  @Mixin private FeedFilter filter = new FeedFilter();

  @ArgGroup private Start start = new Start();

  private static final class Start {
    @Option(names = "--from-start", description = "Begin with the mission's first record.")
    boolean fromStart;

    @Option(
        names = "--cursor",
        paramLabel = "C",
        description = "Resume after the record that carried this cursor.")
    @Nullable String cursor;
  }

  @Override
  public Integer call() {
    ClusterClient client = cluster.connect();
    filter.check(client);
    Output out = new Output();
    Consumer<FeedRecord> print =
        record -> {
          if (filter.passes(record.verdict(), record.names())) {
            print(record, out);
          }
          if (!record.more()) {
            out.flush();
          }
        };
    Cursor after = firstCursor(client);
    System.err.println("Following the feed from cursor " + after.text());
    try (FeedSubscription feed = client.watch(after, print)) {
      feed.ended().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    return 0;
  }

  private void print(FeedRecord record, Output out) {
    if (json) {
      out.data(record.json());
    } else {
      out.text(record.text());
    }
  }

  /** Always asks the cluster, so that one that is down is reported rather than waited for. */
  private Cursor firstCursor(ClusterClient client) {
    if (start.cursor == null) {
      return start.fromStart ? client.start() : client.lastKnown();
    }
    try {
      Cursor given = Cursor.parse(start.cursor);
      client.start();
      return given;
    } catch (MalformedException e) {
      throw new InputException("--cursor", 0, String.valueOf(e.getMessage()));
    }
  }
}
