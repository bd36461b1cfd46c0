package jigsaw.swarm.play;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import jigsaw.client.UnreachableException;

/** Starts a run's workers, gathers what they say, and ends them. */
final class WorkerPool implements AutoCloseable {
  private static final int MAX_PROBLEMS = 10;
  private static final long PROGRESS_EVERY_S = 5;

  private record Progress(long events, long acknowledged, long linked) {}

  private final SwarmRun run;
  private final Writer acks;
  private final Consumer<String> progress;
  private final List<Process> workers = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> outcome = new CompletableFuture<>();
  private final Tally tally = new Tally();
  private final List<String> problems = new ArrayList<>();
  private final Map<String, Progress> progressOfShare = new HashMap<>();

  /** Starting a thousand JVMs at once would make every one of them late. */
  private final Semaphore starting = new Semaphore(Runtime.getRuntime().availableProcessors() + 1);

  private int doneCount;
  private int warningCount;

  WorkerPool(SwarmRun run, Writer acks, Consumer<String> progress) {
    this.run = run;
    this.acks = acks;
    this.progress = progress;
  }

  PlayReport play(List<String> jvmOptions) throws IOException, InterruptedException {
    for (int process = 0; process < run.layout().processes() && !outcome.isDone(); process++) {
      starting.acquire();
      Process worker =
          new ProcessBuilder(WorkerCommand.of(run, process, jvmOptions))
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      workers.add(worker);
      Thread.ofPlatform().name("worker-" + process).daemon().start(() -> follow(worker));
    }
    while (true) {
      try {
        outcome.get(PROGRESS_EVERY_S, TimeUnit.SECONDS);
        return report();
      } catch (TimeoutException e) {
        progress.accept(describeProgress());
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
      }
    }
  }

  @Override
  public void close() {
    outcome.cancel(false);
    workers.forEach(Process::destroyForcibly);
    workers.forEach(worker -> worker.onExit().join());
  }

  private void follow(Process worker) {
    try (BufferedReader lines = worker.inputReader(StandardCharsets.UTF_8)) {
      for (String line; (line = lines.readLine()) != null; ) {
        int space = line.indexOf(' ');
        Optional<WorkerOutput.Kind> kind = WorkerOutput.Kind.of(line);
        if (kind.isEmpty()) {
          progress.accept(line);
        } else if (!hear(kind.get(), line.substring(space + 1), lines.ready())) {
          return;
        }
      }
      throw new IOException(
          "the agents' process " + worker.pid() + " ended with status " + worker.waitFor());
    } catch (IOException e) {
      outcome.completeExceptionally(new UncheckedIOException(e));
    } catch (InterruptedException | RuntimeException e) {
      outcome.completeExceptionally(e);
    } finally {
      starting.release();
    }
  }

  /** Returns whether the worker has more to say. */
  private synchronized boolean hear(WorkerOutput.Kind kind, String text, boolean moreIsReady)
      throws IOException {
    switch (kind) {
      case READY -> starting.release();
      case ACK -> acks.append(text).append('\n');
      case PROGRESS -> {
        String[] words = text.split(" ", -1);
        progressOfShare.put(
            words[0],
            new Progress(
                Long.parseLong(words[1]), Long.parseLong(words[2]), Long.parseLong(words[3])));
      }
      case WARNING -> {
        if (warningCount++ < MAX_PROBLEMS) {
          progress.accept(text);
        }
      }
      case REFUSAL -> progress.accept(SwarmOptions.STOPPED + text);
      case PROBLEM -> {
        if (problems.size() < MAX_PROBLEMS && !problems.contains(text)) {
          problems.add(text);
          progress.accept(text);
        }
      }
      case UNREACHABLE ->
          outcome.completeExceptionally(new UnreachableException(run.cluster() + ": " + text));
      case TALLY -> tally.add(Base64.getDecoder().decode(text));
      case DONE -> doneCount++;
    }
    if (!moreIsReady || kind == WorkerOutput.Kind.DONE) {
      acks.flush();
    }
    if (doneCount == run.layout().processes()) {
      outcome.complete(null);
    }
    return kind != WorkerOutput.Kind.DONE;
  }

  private synchronized PlayReport report() {
    if (tally.catchUpLines > 0) {
      progress.accept(
          String.format(
              Locale.ROOT,
              "%,d lines fell due before the player had caught up with the present, and were late.",
              tally.catchUpLines));
    }
    return tally.report(problems);
  }

  private synchronized String describeProgress() {
    Collection<Progress> shares = progressOfShare.values();
    return String.format(
        Locale.ROOT,
        "%,d events played, %,d acknowledged; %,d of %,d agents have a link",
        shares.stream().mapToLong(Progress::events).sum(),
        shares.stream().mapToLong(Progress::acknowledged).sum(),
        shares.stream().mapToLong(Progress::linked).sum(),
        run.layout().agents());
  }
}
