package jigsaw.swarm.fold;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.Marker;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.summary.AgentMonitor;
import jigsaw.summary.SquadFold;
import jigsaw.swarm.fold.Frames.Frame;

/**
 * Times the fold alone, on one thread. {@code write FILE AGENTS EVENTS_PER_S SECONDS} prepares the
 * frames. {@code fold FILE} folds them, first with cold code; {@code outbox FILE} also merges the
 * facts as a replica does; and {@code monitor FILE} times the agents' own monitors.
 */
final class FoldBenchmark implements EventSource, FoldSink {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int PASSES = Integer.getInteger("passes", 6);
  private static final long TICK_MS = 250;

  private final Rulebook rulebook;
  private final List<SquadFold> folds;
  private final ReportOutbox outbox = new ReportOutbox();

  /** By agent and first number, the frames that went ahead of a backlog. */
  private final Map<Integer, TreeMap<Long, byte[]>> ahead;

  private long facts;
  private long others;

  private FoldBenchmark(Frames frames, boolean merges) {
    rulebook = new Rulebook(frames.mission());
    folds =
        IntStream.range(0, rulebook.roster().squadCount())
            .mapToObj(squad -> new SquadFold(rulebook, squad, this, merges ? outbox : this))
            .toList();
    ahead = new HashMap<>();
    for (Frame frame : frames.frames()) {
      if (frame.events() > 0 && frame.sentMs() <= Frames.REPLAY_MS) {
        ahead
            .computeIfAbsent(frame.agent(), _ -> new TreeMap<>())
            .put(new ByteReader(frame.bytes()).varint(), frame.bytes());
      }
    }
  }

  public static void main(String[] args) throws IOException {
    Path file = Path.of(args[1]);
    if (args[0].equals("write")) {
      Frames frames =
          Frames.generate(
              Integer.parseInt(args[2]), Double.parseDouble(args[3]), Integer.parseInt(args[4]));
      Files.write(file, frames.toBytes());
      return;
    }
    Frames frames = Frames.read(new ByteReader(Files.readAllBytes(file)));
    for (int pass = 0; pass < PASSES; pass++) {
      if (args[0].equals("monitor")) {
        monitor(frames);
      } else {
        new FoldBenchmark(frames, args[0].equals("outbox")).fold(frames.frames());
      }
    }
  }

  private void fold(List<Frame> frames) {
    List<Frame> first = frames.stream().filter(frame -> isEarly(frame, false)).toList();
    List<Frame> backlog = frames.stream().filter(frame -> isEarly(frame, true)).toList();
    List<Frame> live = frames.stream().filter(frame -> frame.sentMs() > Frames.REPLAY_MS).toList();
    String start = time(first, () -> play(first));
    String replay =
        time(
            backlog,
            () -> {
              play(backlog);
              folds.forEach(fold -> fold.catchUp(Integer.MAX_VALUE));
            });
    String rest = time(live, () -> play(live));
    ByteWriter state = new ByteWriter(1 << 24);
    long startNanos = THREADS.getCurrentThreadCpuTime();
    folds.forEach(fold -> fold.write(state));
    long writeNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
    ByteReader saved = new ByteReader(state.toBytes());
    for (int squad = 0; squad < folds.size(); squad++) {
      new SquadFold(rulebook, squad, this, this).restore(saved);
    }
    System.out.printf(
        Locale.ROOT,
        "first %s | replay %s | live %s | %d facts, %d others | checkpoint %d kB, %d ms out, %d in%n",
        start,
        replay,
        rest,
        facts,
        others,
        state.size() / 1000,
        writeNanos / 1_000_000,
        (THREADS.getCurrentThreadCpuTime() - startNanos - writeNanos) / 1_000_000);
  }

  private static boolean isEarly(Frame frame, boolean backlog) {
    return frame.sentMs() <= Frames.REPLAY_MS && frame.backlog() == backlog;
  }

  private void play(List<Frame> frames) {
    long tickMs = 0;
    for (Frame frame : frames) {
      SquadFold fold = folds.get(rulebook.roster().squadOf(frame.agent()));
      if (frame.events() == 0) {
        fold.fold(Marker.read(frame.agent(), new ByteReader(frame.bytes())));
      } else {
        fold.fold(frame.agent(), frame.bytes(), 0, frame.bytes().length);
      }
      if (frame.sentMs() >= tickMs && frame.sentMs() >= Frames.START_MS) {
        tickMs = frame.sentMs() + TICK_MS;
        folds.forEach(each -> each.reportOverdue(frame.sentMs()));
        facts += outbox.take(Integer.MAX_VALUE).facts().size();
      }
    }
  }

  private static void monitor(Frames frames) {
    Rulebook rulebook = new Rulebook(frames.mission());
    List<AgentMonitor> monitors =
        IntStream.range(0, frames.mission().agents().size())
            .mapToObj(agent -> new AgentMonitor(rulebook, agent))
            .toList();
    List<Frame> live =
        frames.frames().stream()
            .filter(frame -> frame.events() > 0 && !frame.backlog())
            .limit(200_000)
            .toList();
    List<List<Event>> events = new ArrayList<>();
    live.forEach(
        frame ->
            events.add(List.copyOf(EventBatch.read(0, new ByteReader(frame.bytes())).events())));
    Runnable observe =
        () -> {
          for (int i = 0; i < live.size(); i++) {
            events.get(i).forEach(monitors.get(live.get(i).agent())::observe);
          }
        };
    System.out.println(time(live, observe));
  }

  private static String time(List<Frame> frames, Runnable work) {
    long events = Math.max(1, frames.stream().mapToLong(Frame::events).sum());
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    work.run();
    long nanos = THREADS.getCurrentThreadCpuTime() - startNanos;
    return String.format(
        Locale.ROOT,
        "%dk events (%d a frame) %d ms, %d ns and %d B each",
        events / 1000,
        events / Math.max(1, frames.size()),
        nanos / 1_000_000,
        nanos / events,
        (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / events);
  }

  @Override
  public EventBatch read(int agent, long fromSeq, long throughSeq) {
    byte[] bytes = Objects.requireNonNull(ahead.get(agent)).floorEntry(fromSeq).getValue();
    EventBatch batch = EventBatch.read(agent, new ByteReader(bytes));
    return batch.slice(fromSeq, Math.min(throughSeq, batch.lastSeq()));
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {}

  @Override
  public void fact(Fact fact) {
    facts++;
  }

  @Override
  public void doubt(Doubt doubt) {
    others++;
  }

  @Override
  public void breach(Breach breach) {
    others++;
  }

  @Override
  public void coverage(Coverage coverage) {
    others++;
  }
}
