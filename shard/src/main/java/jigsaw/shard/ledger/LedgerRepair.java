package jigsaw.shard.ledger;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.probe.RareBranch;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a ledger's file, and fetches from the other members whatever is missing or damaged. It
 * also answers their requests, even while this member does not serve. Call it on the ledger's loop;
 * the work is done on the worker, a slice at a time.
 */
public final class LedgerRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerRepair.class);
  private static final int FORMAT = 1;
  private static final int SLICE_BYTES = 1 << 20;
  private static final long RETRY_MICROS = 300_000;

  /** No ledger reaches this far, so a request beyond it is a probe, and has an empty answer. */
  private static final long PROBE_OFFSET = 1L << 60;

  /**
   * A start always reads this much of the end, which is what a crash or an old snapshot affects.
   */
  private static final long TAIL_BYTES = 16 << 20;

  /** Between slices of a check that nobody waits for. */
  private static final long PAUSE_MICROS = 20_000;

  private final Ledger ledger;
  private final LedgerFile file;
  private final Peers peers;
  private final String topic;
  private final Loop worker;
  private final Supplier<List<Integer>> others;
  private final IntSupplier nodeCount;
  private volatile @Nullable Pass pass;
  private volatile boolean verified = true;
  private long fetches;

  /** By node, the offset that it has been asked for and has yet to answer. On the worker. */
  private final Map<Integer, Long> asked = new HashMap<>();

  /**
   * {@code others} gives the shard's other members, and {@code nodeCount} the cluster's size, on
   * any thread.
   */
  public LedgerRepair(
      Ledger ledger,
      Peers peers,
      int shard,
      Loop worker,
      Supplier<List<Integer>> others,
      IntSupplier nodeCount) {
    this.ledger = ledger;
    this.file = ledger.file();
    this.peers = peers;
    this.topic = topicOf(shard);
    this.worker = worker;
    this.others = others;
    this.nodeCount = nodeCount;
    peers.listen(topic, worker, (node, incarnation, message) -> receive(node, message));
  }

  /**
   * Makes the file complete and durable through the ledger's present end, in place of any check in
   * progress. {@code complete} runs on the worker. What an earlier check found whole is read only
   * after that, so the wait does not grow with the mission's age.
   */
  public void complete(Runnable complete) {
    Extent target = ledger.extent();
    worker.execute(
        () -> {
          verified = false;
          begin(new Pass(target, checkedWithin(target), complete));
        });
  }

  /**
   * For damage that a read has met: checks the whole file at once, or hurries the check in
   * progress.
   */
  public void scrub() {
    Extent target = ledger.extent();
    worker.execute(
        () -> {
          verified = false;
          beginRoutine(target);
          Pass now = pass;
          if (now != null) {
            now.pauseMicros = 0;
          }
        });
  }

  /** Reads the whole file from now on, and says whether nothing had to be fetched meanwhile. */
  public void readThrough(Consumer<Boolean> wasWhole) {
    Extent target = ledger.extent();
    worker.execute(
        () -> {
          long before = fetches;
          whenIdle(
              before,
              () -> {
                if (pass == null) {
                  begin(new Pass(target, Extent.EMPTY, () -> {}));
                }
                whenIdle(before, () -> wasWhole.accept(fetches == before));
              });
        });
  }

  /** Hurries the check in progress, and waits until it has ended or has had to fetch. */
  private void whenIdle(long fetchesBefore, Runnable task) {
    Pass now = pass;
    if (now == null || fetches != fetchesBefore) {
      task.run();
    } else {
      now.pauseMicros = 0;
      worker.schedule(PAUSE_MICROS, () -> whenIdle(fetchesBefore, task));
    }
  }

  /** Checks the whole file slowly, unless a check is in progress. */
  public void scrubSlowly() {
    Extent target = ledger.extent();
    worker.execute(() -> beginRoutine(target));
  }

  /**
   * Whether the whole file has been read since it was restored, and no damage is known. Any thread
   * may call this.
   */
  public boolean isVerified() {
    return verified;
  }

  /** How far a check in progress has come, for a person, or empty. Any thread may call this. */
  public String progress() {
    Pass now = pass;
    return now == null
        ? ""
        : "its ledger, of which it has "
            + now.checked.bytes()
            + " of "
            + now.target.bytes()
            + " bytes";
  }

  private Extent checkedWithin(Extent target) {
    Extent checked = file.checked().read();
    if (checked.bytes() <= Math.min(target.bytes(), file.sizeBytes())) {
      return checked;
    }
    // That part is about to be written again, perhaps with another history.
    file.checked().write(Extent.EMPTY);
    return Extent.EMPTY;
  }

  private void beginRoutine(Extent target) {
    if (pass == null) {
      Pass routine = new Pass(target, Extent.EMPTY, () -> {});
      routine.pauseMicros = PAUSE_MICROS;
      begin(routine);
    }
  }

  private void begin(Pass started) {
    pass = started;
    started.step();
  }

  /**
   * A node that owes an answer is only probed. It answers in order, so the probe's answer shows
   * that the other is lost. Asking again on time alone would fill a slow link with copies.
   */
  private void ask(int node, long offset) {
    Long owed = asked.putIfAbsent(node, offset);
    Header request = new Header(true, owed == null ? offset : PROBE_OFFSET + owed);
    if (!peers.send(node, topic, request.write().toBytes())) {
      asked.remove(node);
    }
  }

  private void receive(int node, byte[] message) {
    ByteReader in = new ByteReader(message);
    Header header = Header.read(in);
    Pass now = pass;
    if (header.request) {
      peers.send(node, topic, answer(file, header.offset));
      return;
    }
    asked.remove(node, header.offset % PROBE_OFFSET);
    if (now != null) {
      boolean reachesThatFar = in.bool();
      now.onFetched(
          node,
          header.offset,
          reachesThatFar,
          ByteBuffer.wrap(message, in.position(), in.remaining()));
    }
  }

  /** For a node that is no member. {@code file} gives null if it has no ledger. */
  static void onlyAnswer(Peers peers, int shard, Loop worker, Supplier<@Nullable LedgerFile> file) {
    peers.listen(
        topicOf(shard),
        worker,
        (node, _, message) -> {
          Header header = Header.read(new ByteReader(message));
          LedgerFile kept = header.request ? file.get() : null;
          if (kept != null) {
            peers.send(node, topicOf(shard), answer(kept, header.offset));
          }
        });
  }

  private static String topicOf(int shard) {
    return "ledger/" + shard;
  }

  private static byte[] answer(LedgerFile file, long offset) {
    ByteWriter out = new Header(false, offset).write().bool(file.sizeBytes() > offset);
    file.read(offset, SLICE_BYTES).forEach(block -> block.write(out));
    return out.toBytes();
  }

  private record Header(boolean request, long offset) {
    static Header read(ByteReader in) {
      in.version(FORMAT, "a message about a ledger");
      Header header = new Header(in.bool(), in.varint());
      if (header.offset < 0) {
        throw new MalformedException("a ledger has no byte " + header.offset);
      }
      return header;
    }

    ByteWriter write() {
      return new ByteWriter().u8(FORMAT).bool(request).varint(offset);
    }
  }

  private final class Pass {
    private final Extent target;
    private final Runnable complete;
    private volatile Extent checked;

    /** The most that is checked and lies before the tail. */
    private Extent settled;

    private boolean skippedSome;
    private long pauseMicros;
    private Loop.@Nullable Timer retry;
    private boolean trustOwnFile = true;
    private int source;
    private int outsider = -1;
    private int misfits;
    private long fetchedBytes;

    Pass(Extent target, Extent from, Runnable complete) {
      checked = from;
      settled = from;
      skippedSome = from.bytes() > 0;
      this.target = target;
      this.complete = complete;
    }

    void step() {
      if (!equals(pass)) {
        return;
      }
      if (checked.equals(target)) {
        finish();
        return;
      }
      if (checked.bytes() >= target.bytes()) {
        startOver();
      }
      List<LedgerBlock> own = trustOwnFile ? file.read(checked.bytes(), SLICE_BYTES) : List.of();
      if (own.isEmpty()) {
        fetch();
      } else {
        advance(wanted(own));
      }
    }

    private void fetch() {
      fetches++;
      verified = false;
      List<Integer> nodes = others.get();
      if (!nodes.isEmpty()) {
        ask(nodes.get(source % nodes.size()), checked.bytes());
      }
      // Once a member has failed to give, one more node in turn: a former member may have the only
      // copy.
      if (outsider >= 0 && outsider != peers.self() && !nodes.contains(outsider)) {
        ask(outsider, checked.bytes());
      }
      retry =
          worker.schedule(
              RETRY_MICROS,
              () -> {
                retry = null;
                source++;
                outsider = (outsider + 1) % nodeCount.getAsInt();
                step();
              });
    }

    void onFetched(int node, long offset, boolean reachesThatFar, ByteBuffer bytes) {
      if (retry == null || offset != checked.bytes()) {
        return;
      }
      List<LedgerBlock> blocks = wanted(LedgerBlock.parse(offset, bytes));
      if (!blocks.isEmpty()) {
        retry.cancel();
        retry = null;
        source = Math.max(0, others.get().indexOf(node));
        misfits = 0;
        file.write(blocks);
        fetchedBytes += blocks.getLast().end() - offset;
        advance(blocks);
      } else if (reachesThatFar
          && others.get().contains(node)
          && ++misfits > 2 * others.get().size()) {
        // The peers have bytes here but no block, so our blocks end where theirs do not.
        startOver();
      }
    }

    private void startOver() {
      // If a part was skipped, the note may be what is wrong.
      trustOwnFile = skippedSome;
      if (!trustOwnFile) {
        RareBranch.LEDGER_IS_OF_ANOTHER_HISTORY.reached();
        LOG.warn("{} holds another history than the shard's; fetching all of it", topic);
      }
      file.checked().write(Extent.EMPTY);
      checked = Extent.EMPTY;
      settled = Extent.EMPTY;
      skippedSome = false;
      misfits = 0;
      source++;
    }

    private List<LedgerBlock> wanted(List<LedgerBlock> blocks) {
      return blocks.stream().filter(block -> block.offset() < target.bytes()).toList();
    }

    private void advance(List<LedgerBlock> blocks) {
      Extent reached = checked;
      for (LedgerBlock block : blocks) {
        reached = reached.plus(block);
      }
      checked = reached;
      if (reached.bytes() <= target.bytes() - TAIL_BYTES) {
        settled = reached;
      }
      if (pauseMicros > 0 && !reached.equals(target)) {
        worker.schedule(pauseMicros, this::step);
      } else {
        worker.execute(this::step);
      }
    }

    private void finish() {
      file.sync();
      file.checked().write(settled);
      if (fetchedBytes > 0) {
        LOG.info("{} is complete, with {} bytes fetched from peers", topic, fetchedBytes);
      }
      pass = null;
      verified = !skippedSome;
      complete.run();
      if (skippedSome) {
        beginRoutine(target);
      }
    }
  }
}
