package jigsaw.net;

import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import jigsaw.wire.Timings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node from running out of open files or memory. A node that cannot open a file must halt,
 * whereas an agent that is refused only keeps its events and calls again. So agents are refused
 * first, then operators, and last the node's peers, and some files always stay free for the disk.
 *
 * <p>The limits are those of the process, so all that run in one share {@link #ofProcess}. Any
 * thread may call it.
 */
public final class ResourceGuard {
  private static final Logger LOG = LoggerFactory.getLogger(ResourceGuard.class);

  /** What a connected agent may take of the heap: its TLS state, frames and recent evidence. */
  private static final long HEAP_BYTES_PER_AGENT = 64 << 10;

  /** What the node needs of it with no agent connected. */
  private static final long OWN_HEAP_BYTES = 160 << 20;

  private static final double FULL_HEAP_SHARE = 0.85;

  /** Files are counted this often while half may be in use, and otherwise rarely. */
  private static final long RECOUNT_MS = 250;

  private static final long IDLE_RECOUNT_MS = 5_000;

  /** Refused agents call again sooner than this, so a shortage is shown without a break. */
  private static final long SHOWN_FOR_MS = 60_000;

  /** Agents are kept this long from files that were freed for other work. */
  private static final long HELD_FOR_MS = 10_000;

  /** So many unused links are closed in {@link #RECOUNT_MS}. Each costs a later handshake. */
  private static final int MOST_UNUSED_CLOSED = 8;

  /** An agent's connection. Any thread may ask for how long it has been silent, or close it. */
  public record AgentLink(LongSupplier silentMs, Runnable close) {}

  /** Who asks for a connection. */
  public enum Caller {
    AGENT(1),
    OPERATOR(4),
    PEER(8);

    /** It is refused once the free files are down to the reserve divided by this. */
    private final int reserveDivisor;

    Caller(int reserveDivisor) {
      this.reserveDivisor = reserveDivisor;
    }
  }

  /** It is loaded on first use, so an agent's process does not pay for the gauges. */
  private static final class OfProcess {
    static final ResourceGuard INSTANCE = new ResourceGuard(Gauges.ofProcess());
  }

  private enum Shortage {
    FILES,
    MEMORY,
    THREADS
  }

  private final Gauges gauges;

  /** The files that agents may not take. */
  private long reserve;

  private long mostFiles;

  private final Map<Shortage, Long> lastMetMs = new EnumMap<>(Shortage.class);

  /** The oldest is first. */
  private final SequencedSet<AgentLink> agents = new LinkedHashSet<>();

  /** As last counted, plus the connections since. Those that have closed since are still in it. */
  private long openFiles;

  private boolean isHeapFull;
  private long countedMs;
  private long heldFiles;
  private long heldUntilMs = Long.MIN_VALUE;
  private long nextUnusedSearchMs = Long.MIN_VALUE;

  ResourceGuard(Gauges gauges) {
    this.gauges = gauges;
    countedMs = gauges.monotonicMs().getAsLong() - IDLE_RECOUNT_MS;
  }

  public static ResourceGuard ofProcess() {
    return OfProcess.INSTANCE;
  }

  /** Whether a connection that has just been accepted may stay. If not, close it at once. */
  public synchronized boolean admits(Caller caller) {
    recountIfDue();
    if (lacksFilesFor(caller)) {
      note(Shortage.FILES);
    } else if (caller == Caller.AGENT && (isHeapFull || agents.size() >= mostAgentsInHeap())) {
      note(Shortage.MEMORY);
    } else {
      openFiles++;
      return true;
    }
    if (caller == Caller.AGENT) {
      closeUnusedLinks();
    }
    return false;
  }

  /**
   * Agents that came first would otherwise keep their standbys for good, while others have no link
   * at all. Those call much more often than one that lacks a standby, so they get the room.
   */
  private void closeUnusedLinks() {
    long nowMs = gauges.monotonicMs().getAsLong();
    if (nowMs < nextUnusedSearchMs) {
      return;
    }
    nextUnusedSearchMs = nowMs + RECOUNT_MS;
    List<AgentLink> unused =
        agents.stream()
            .filter(link -> link.silentMs.getAsLong() >= Timings.LINK_UNUSED_MS)
            .limit(MOST_UNUSED_CLOSED)
            .toList();
    for (AgentLink link : unused) {
      agents.remove(link);
      link.close.run();
    }
  }

  /** Sockets count too. The count may be a few seconds old. */
  public synchronized long openFiles() {
    recountIfDue();
    return openFiles;
  }

  /** Whether agents are refused for lack of files, so that any which can be spared should go. */
  public synchronized boolean isShortOfFiles() {
    recountIfDue();
    return lacksFilesFor(Caller.AGENT);
  }

  /**
   * Frees files that the caller is about to open, if need be by closing agents' connections.
   *
   * @return false if that would not be enough. The caller must then wait, or the node would have no
   *     files left for its present work
   */
  public synchronized boolean makeRoomFor(long files) {
    recount();
    long needed = files + reserve / 2;
    long lacking = needed - (mostFiles - openFiles);
    if (lacking > 0) {
      note(Shortage.FILES);
    }
    if (lacking > agents.size()) {
      return false;
    }
    closeNewestAgents(lacking);
    heldFiles = needed;
    heldUntilMs = countedMs + HELD_FOR_MS;
    return true;
  }

  private boolean lacksFilesFor(Caller caller) {
    long free = mostFiles - openFiles;
    boolean areFilesHeld = gauges.monotonicMs().getAsLong() < heldUntilMs;
    return free <= reserve / caller.reserveDivisor
        || (caller == Caller.AGENT && areFilesHeld && free <= heldFiles);
  }

  /** Counts an agent's connection, and may later close it to win back the reserve. */
  public synchronized void add(AgentLink link) {
    agents.add(link);
  }

  public synchronized void remove(AgentLink link) {
    agents.remove(link);
  }

  /**
   * Starts a thread that the node can do without for now. Its loops are all started with it, and an
   * agent takes no thread, so refusing agents would free none.
   *
   * @param refused is told if the system allows no more threads
   */
  public static void start(Thread thread, Consumer<OutOfMemoryError> refused) {
    try {
      thread.start();
    } catch (OutOfMemoryError noThread) {
      ofProcess().noteNoThread();
      refused.accept(noThread);
    }
  }

  /** The system has refused a thread. */
  public synchronized void noteNoThread() {
    note(Shortage.THREADS);
  }

  /** For a person: what it has lately been short of, and which limit to raise. */
  public synchronized List<String> shortages() {
    return lastMetMs.keySet().stream().filter(this::isRecent).map(this::describe).toList();
  }

  /** The collector shows a full heap too late for a fleet that connects all at once. */
  private long mostAgentsInHeap() {
    long heapBytes = gauges.mostHeapBytes();
    return Math.max(heapBytes - OWN_HEAP_BYTES, heapBytes / 8) / HEAP_BYTES_PER_AGENT;
  }

  private void recountIfDue() {
    long nowMs = gauges.monotonicMs().getAsLong();
    boolean isTight = isHeapFull || openFiles > mostFiles / 2;
    if (nowMs - countedMs < (isTight ? RECOUNT_MS : IDLE_RECOUNT_MS)) {
      return;
    }
    recount();
    long free = mostFiles - openFiles;
    if (free < reserve / 2) {
      // Others have taken files since the agents were let in, so the newest agents give way.
      note(Shortage.FILES);
      closeNewestAgents(reserve - free);
    }
  }

  private void recount() {
    countedMs = gauges.monotonicMs().getAsLong();
    long limit = gauges.mostFiles().getAsLong();
    if (limit > mostFiles) {
      // The shortage would otherwise name the new limit as the one to raise.
      lastMetMs.remove(Shortage.FILES);
    }
    mostFiles = limit;
    reserve = Math.clamp(mostFiles / 4, 128, 1024);
    openFiles = gauges.openFiles().getAsLong();
    isHeapFull = gauges.liveHeapBytes().getAsLong() > FULL_HEAP_SHARE * gauges.mostHeapBytes();
  }

  private void closeNewestAgents(long count) {
    for (long left = count; left > 0 && !agents.isEmpty(); left--) {
      agents.removeLast().close.run();
    }
  }

  private void note(Shortage shortage) {
    if (!isRecent(shortage)) {
      LOG.warn("This node is {}", describe(shortage));
    }
    lastMetMs.put(shortage, gauges.monotonicMs().getAsLong());
  }

  private boolean isRecent(Shortage shortage) {
    Long metMs = lastMetMs.get(shortage);
    return metMs != null && gauges.monotonicMs().getAsLong() - metMs < SHOWN_FOR_MS;
  }

  private String describe(Shortage shortage) {
    return switch (shortage) {
      case FILES ->
          "short of open files, and refuses agents: raise its limit of %d (ulimit -n, or LimitNOFILE under systemd)"
              .formatted(mostFiles);
      case MEMORY ->
          "short of memory, and refuses agents: raise its heap of %d MiB (-Xmx in its jvm.options)"
              .formatted(gauges.mostHeapBytes() >> 20);
      case THREADS -> "short of threads: raise its limit (ulimit -u, or TasksMax under systemd)";
    };
  }
}
