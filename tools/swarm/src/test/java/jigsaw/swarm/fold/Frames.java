package jigsaw.swarm.fold;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import jigsaw.summary.AgentMonitor;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Workload;

/** The standard workload as its agents batch it, in the order in which the frames leave them. */
record Frames(Mission mission, List<Frames.Frame> frames) {
  static final long START_MS = 1_800_000_000_000L;

  /** When the agents that were jammed before the start send what they recorded then. */
  static final long REPLAY_MS = START_MS + 2000;

  private static final int MOST_BACKLOG_EVENTS = 1000;

  /** A batch, or a marker if {@code events} is 0. */
  record Frame(long sentMs, int agent, int events, boolean backlog, byte[] bytes) {}

  static Frames generate(int agents, double eventsPerS, int seconds) {
    Scenario scenario =
        new Scenario(
            new Workload(Preset.STANDARD, 11, START_MS, seconds * 1000L, agents, eventsPerS));
    Rulebook rulebook = new Rulebook(scenario.mission());
    return new Frames(
        scenario.mission(),
        IntStream.range(0, agents)
            .parallel()
            .mapToObj(agent -> new Sender(rulebook, agent).send(scenario))
            .flatMap(List::stream)
            .sorted(Comparator.comparingLong(Frame::sentMs))
            .toList());
  }

  byte[] toBytes() {
    return new ByteWriter()
        .blob(MissionCodec.encode(mission))
        .list(
            frames,
            (frame, out) ->
                out.varint(frame.sentMs)
                    .varint(frame.agent)
                    .varint(frame.events)
                    .bool(frame.backlog)
                    .blob(frame.bytes))
        .toBytes();
  }

  static Frames read(ByteReader in) {
    return new Frames(
        MissionCodec.decode(in.blob()),
        in.list(_ -> new Frame(in.varint(), in.index(), in.index(), in.bool(), in.blob())));
  }

  private static final class Sender {
    private final Mission mission;
    private final int agent;
    private final AgentMonitor monitor;
    private final DigestChain chain;
    private final List<Event> held = new ArrayList<>();
    private final List<Frame> sent = new ArrayList<>();
    private long seq;
    private long lastSentMs;
    private long dueMs = Long.MAX_VALUE;
    private long window = -1;

    Sender(Rulebook rulebook, int agent) {
      this.mission = rulebook.mission();
      this.agent = agent;
      this.monitor = new AgentMonitor(rulebook, agent);
      this.chain = new DigestChain(mission.windowMs());
    }

    List<Frame> send(Scenario scenario) {
      try (TraceSource trace = scenario.bursts(other -> other == agent, 1000)) {
        for (TraceLine line = trace.next(); line != null; line = trace.next()) {
          if (line instanceof TraceLine.Recorded recorded) {
            record(recorded.event(), scenario.workload().burstMs());
          }
        }
      }
      flush();
      return sent;
    }

    private void record(Event unnumbered, int burstMs) {
      long atMs = Math.ceilDiv(unnumbered.timeMs() + agent, burstMs) * burstMs - agent;
      boolean past = unnumbered.timeMs() < START_MS;
      if (past ? held.size() >= MOST_BACKLOG_EVENTS : dueMs < atMs) {
        flush();
      }
      if (window >= 0 && mission.windowOf(unnumbered.timeMs()) > window) {
        mark();
      }
      Event event = unnumbered.stamped(++seq, unnumbered.timeMs());
      window = mission.windowOf(event.timeMs());
      chain.add(event);
      held.add(event);
      long delayMs =
          switch (monitor.observe(event)) {
            case NOW -> 0;
            case SOON -> 235;
            case LATER, ON_HINT -> 905;
          };
      dueMs = Math.min(dueMs, atMs + delayMs);
    }

    private void mark() {
      long endMs = mission.endOf(window);
      dueMs = Math.min(dueMs, endMs);
      flush();
      ByteWriter out = new ByteWriter();
      new Marker(agent, window, seq, chain.close(), true, new byte[Marker.SIGNATURE_BYTES])
          .write(out);
      add(endMs + 100 + agent % 500, 0, endMs <= START_MS, out);
    }

    private void flush() {
      if (!held.isEmpty()) {
        ByteWriter out = new ByteWriter();
        new EventBatch(agent, held).write(out);
        add(dueMs, held.size(), held.getFirst().timeMs() < START_MS, out);
      }
      held.clear();
      dueMs = Long.MAX_VALUE;
    }

    /** An agent that was only off before the start has no backlog. */
    private void add(long sentMs, int events, boolean past, ByteWriter out) {
      boolean backlog = past && seq > 1;
      lastSentMs = Math.max(lastSentMs, sentMs);
      sent.add(new Frame(backlog ? REPLAY_MS : lastSentMs, agent, events, backlog, out.toBytes()));
    }
  }
}
