package jigsaw.evidence.store.format;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.log.LogBase;
import jigsaw.host.Disk;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The agents' bases, in one file. A base counts only once it is durable there. */
public final class Bases {
  private static final String FILE = "bases";
  private static final int FORMAT = 1;
  private static final long SPARE_BYTES = 16 << 20;

  private final Disk disk;
  private final Loop loop;
  private final Loop worker;
  private final Consumer<List<LogBase>> applied;

  /** Replaced and never changed, so that a worker may read it. */
  private Map<Integer, Versioned> durable = new TreeMap<>();

  private Map<Integer, Versioned> waiting = new TreeMap<>();
  private Map<Integer, Versioned> beingWritten = Map.of();
  private List<Runnable> waiters = new ArrayList<>();
  private boolean writing;

  private record Versioned(LogBase base, long version) {
    Versioned(LogBase base) {
      this(base, base.version());
    }
  }

  /** Blocks while it reads the file. {@code applied} hears of bases as they begin to count. */
  public Bases(Disk disk, Loop loop, Loop worker, Consumer<List<LogBase>> applied) {
    this.disk = disk;
    this.loop = loop;
    this.worker = worker;
    this.applied = applied;
    byte[] bytes = disk.readAll(FILE);
    ByteReader in = Checksums.open(bytes);
    if (in != null) {
      in.version(FORMAT, "the file of bases");
      in.list(LogBase::read).forEach(base -> durable.put(base.agent(), new Versioned(base)));
    } else if (bytes != null) {
      LoggerFactory.getLogger(Bases.class)
          .warn("the file of bases is damaged; they must come from peers");
    }
  }

  public @Nullable LogBase of(int agent) {
    Versioned own = durable.get(agent);
    return own == null ? null : own.base;
  }

  /** The same, once all that has been adopted counts. */
  public @Nullable LogBase latestOf(int agent) {
    Versioned latest =
        waiting.getOrDefault(agent, beingWritten.getOrDefault(agent, durable.get(agent)));
    return latest == null ? null : latest.base;
  }

  public long versionOf(int agent) {
    Versioned own = durable.get(agent);
    return own == null ? LogBase.NO_VERSION : own.version;
  }

  public List<LogBase> all() {
    return durable.values().stream().map(Versioned::base).toList();
  }

  /** Takes the base, unless there is a later one. */
  public void adopt(LogBase base) {
    LogBase latest = latestOf(base.agent());
    if (latest == null || base.supersedes(latest)) {
      waiting.put(base.agent(), new Versioned(base));
    }
  }

  /** Calls back once all that was adopted counts, or has been given up for lack of space. */
  public void save(Runnable done) {
    waiters.add(done);
    if (!writing) {
      writing = true;
      loop.execute(this::write);
    }
  }

  private void write() {
    List<LogBase> news = waiting.values().stream().map(Versioned::base).toList();
    Map<Integer, Versioned> next = new TreeMap<>(durable);
    next.putAll(waiting);
    List<Runnable> callers = waiters;
    beingWritten = waiting;
    waiting = new TreeMap<>();
    waiters = new ArrayList<>();
    worker.execute(
        () -> {
          boolean saved = !news.isEmpty() && replaceFile(next.values());
          loop.execute(
              () -> {
                beingWritten = Map.of();
                if (saved) {
                  durable = next;
                  applied.accept(news);
                }
                writing = !waiters.isEmpty();
                if (writing) {
                  write();
                }
                callers.forEach(Runnable::run);
              });
        });
  }

  private boolean replaceFile(Collection<Versioned> all) {
    ByteWriter out = new ByteWriter().u8(FORMAT).list(all, (one, to) -> one.base.write(to));
    boolean fits = disk.freeBytes() > out.size() + SPARE_BYTES;
    if (fits) {
      disk.replace(FILE, Checksums.seal(out, 0).toBytes());
    }
    return fits;
  }
}
