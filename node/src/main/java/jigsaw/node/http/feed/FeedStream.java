package jigsaw.node.http.feed;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.Focus;
import jigsaw.client.ProvedSpans;
import jigsaw.client.reading.ControlLine;
import jigsaw.client.reading.PackedRecords;
import jigsaw.client.reading.ShownProofs;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.node.http.reads.BriefRecords;
import jigsaw.node.http.request.FeedHead;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.operator.access.Person;
import jigsaw.regions.merge.RegionPart;
import jigsaw.regions.reads.KnownSlice;
import jigsaw.wire.Cursor;
import jigsaw.wire.Placement;
import jigsaw.wire.RegionCursors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes one reader's feed, from the feeds of the regions in its scope. Each page is flushed as
 * soon as it comes. One thread runs it.
 */
final class FeedStream {
  /** No pause follows a page this full, or a backlog would never be worked off. */
  private static final int BACKLOG_RECORDS = 4000;

  enum Format {
    JSON,
    BRIEF,
    PACKED
  }

  /** One region's feed. */
  static final class Lane {
    private final Viewpoint view;
    private final OwedEndings endings;
    private final Feed feed;
    private final Supplier<KnownSlice> slice;
    private final Runnable close;
    private List<Integer> unavailable;
    private @Nullable CompletableFuture<Feed.Page> next;
    private boolean hasMadeUp;

    Lane(
        Viewpoint view,
        OwedEndings endings,
        Feed feed,
        Supplier<KnownSlice> slice,
        List<Integer> unavailable,
        Runnable close) {
      this.view = view;
      this.endings = endings;
      this.feed = feed;
      this.slice = slice;
      this.unavailable = unavailable;
      this.close = close;
    }
  }

  private final Reply reply;
  private final Person caller;
  private final Format format;
  private final LongSupplier clockMs;
  private final Supplier<ReaderScope> scope;
  private final BiFunction<String, Cursor, Lane> open;
  private final ShownProofs proofs;
  private final SpannedProofs spanned;
  private final SplitFeeds splits;

  /** The prover's comes first. */
  private final SequencedMap<String, Lane> lanes = new LinkedHashMap<>();

  private Cursor cursor;

  /**
   * Writes nothing yet.
   *
   * @param scope is asked before each page, since regions come to share places.
   */
  FeedStream(
      Reply reply,
      Person caller,
      Format format,
      Cursor after,
      SpannedProofs spanned,
      SplitFeeds splits,
      LongSupplier clockMs,
      Supplier<ReaderScope> scope,
      BiFunction<String, Cursor, Lane> open) {
    this.reply = reply;
    this.caller = caller;
    this.format = format;
    this.clockMs = clockMs;
    this.scope = scope;
    this.open = open;
    this.spanned = spanned;
    this.splits = splits;
    cursor = after;
    proofs = new ShownProofs(after);
  }

  /** Ends only by an exception. */
  Void run(long pauseMs) throws IOException {
    try {
      followScope();
      reply.line(heartbeat(false));
      int records = 0;
      while (true) {
        reply.flush();
        if (records < BACKLOG_RECORDS) {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMs));
        }
        for (Lane lane : lanes.values()) {
          lane.next = lane.next == null ? lane.feed.next() : lane.next;
        }
        Reply.awaitSilently(
            CompletableFuture.anyOf(
                lanes.values().stream()
                    .map(lane -> lane.next)
                    .toArray(CompletableFuture<?>[]::new)));
        reply.admitAgain();
        followScope();
        narrowSpans();
        records = 0;
        for (Lane lane : lanes.values()) {
          if (lane.next != null && lane.next.isDone()) {
            records += write(lane, Reply.awaitSilently(lane.next));
            lane.next = null;
            makeUp(lane);
          }
        }
      }
    } finally {
      lanes.values().forEach(lane -> lane.close.run());
    }
  }

  /** Sends this side's proofs that the cursor had passed on another. */
  private void makeUp(Lane lane) throws IOException {
    if (lane.hasMadeUp
        || !lane.view.outlook().withProofs()
        || caller.isConfined()
        || lane.unavailable.contains(Placement.BORDER_SHARD)) {
      return;
    }
    Optional<List<Verdict>> missed = MissedProofs.of(cursor, lane.view);
    lane.hasMadeUp = missed.isPresent();
    for (Verdict proof : missed.orElse(List.of())) {
      VerdictJson names = lane.slice.get().json();
      if (format == Format.PACKED) {
        reply.line(PackedRecords.ofPassed(names.mission(), proof).toLine());
      } else {
        List<Verdict> pieces = proofs.makeUp(names, proof);
        cursor = cursor.withProofs(proofs.forCursor());
        writeText(pieces, Collections.nCopies(pieces.size(), cursor), names);
      }
    }
  }

  /** A reader of packed records keeps its own {@link ShownProofs}. */
  private void narrowSpans() throws IOException {
    List<RegionCursors.Proof> proved = spanned.take().orElse(null);
    if (proved != null && format == Format.PACKED) {
      ObjectNode heartbeat = heartbeatContent(false);
      ProvedSpans.addTo(heartbeat, proved);
      reply.line(ControlLine.HEARTBEAT.format(heartbeat));
    } else if (proved != null) {
      for (ShownProofs.Named due : proofs.narrowSpansTo(proved)) {
        writeText(List.of(due.record()), List.of(cursor), due.names());
      }
    }
  }

  private void followScope() {
    scope
        .get()
        .regions()
        .forEach(region -> lanes.computeIfAbsent(region, _ -> open.apply(region, cursor)));
  }

  private int write(Lane lane, Feed.Page page) throws IOException {
    String region = lane.view.region();
    Optional<Cursor> before = cursor.of(region);
    // A part at a time, so that a reader which stalls holds little that is unpacked.
    for (Feed.Part part : page.parts()) {
      write(lane, part);
    }
    boolean placed = !page.cursor().isRegional();
    cursor = placed ? cursor.with(region, page.cursor()) : cursor;
    boolean newHistory =
        placed && before.filter(own -> own.history() == page.cursor().history()).isEmpty();
    boolean idle = page.parts().isEmpty() && lane.equals(lanes.firstEntry().getValue());
    // A reader that gets only some records cannot tell from them that the node lives.
    if (idle
        || newHistory
        || !page.unavailableShards().equals(lane.unavailable)
        || reply.isQuiet()) {
      lane.unavailable = page.unavailableShards();
      reply.line(heartbeat(placed && before.filter(own -> !page.cursor().covers(own)).isPresent()));
    }
    return page.parts().stream().mapToInt(part -> part.block().count()).sum();
  }

  private void write(Lane lane, Feed.Part part) throws IOException {
    VerdictJson names = lane.slice.get().json();
    BitSet hidden = hiddenIn(lane, part);
    // A split may just have changed which those are.
    reply.admitAgain();
    if (format == Format.PACKED) {
      reply.line(pack(lane, part, names.mission(), hidden).toLine());
      return;
    }
    List<Verdict> shown = new ArrayList<>();
    List<Cursor> cursors = new ArrayList<>();
    int count = 0;
    List<Verdict> records = part.records();
    int passed = part.block().count() - records.size();
    for (Verdict record : records) {
      count++;
      List<Verdict> pieces =
          hidden.get(passed + count - 1)
              ? List.of()
              : lane.view.isAnotherSide()
                  ? proofs.passAside(names, record)
                  : proofs.pass(names, lane.view.shown(record));
      if (!pieces.isEmpty()) {
        // A reader that resumes among the pieces of one record gets them all again.
        cursors.addAll(Collections.nCopies(pieces.size() - 1, cursor));
        cursor =
            cursor.with(lane.view.region(), part.cursorAfter(count)).withProofs(proofs.forCursor());
        cursors.add(cursor);
        shown.addAll(pieces);
      }
    }
    cursor = cursor.withProofs(proofs.forCursor());
    writeText(shown, cursors, names);
  }

  private void writeText(List<Verdict> shown, List<Cursor> cursors, VerdictJson names)
      throws IOException {
    if (format == Format.BRIEF) {
      reply.lines(BriefRecords.lines(shown, soFar -> cursors.get(soFar - 1).text(), names));
      return;
    }
    for (int i = 0; i < shown.size(); i++) {
      reply.line(names.bytesOf(shown.get(i), cursors.get(i).text()));
    }
  }

  /**
   * Only a reader that gets all of a region's records, and may see its guests, fetches its slice.
   */
  private PackedRecords pack(Lane lane, Feed.Part part, Mission mission, BitSet hidden) {
    if (caller.isConfined()) {
      return PackedRecords.withNames(part, mission, hidden, lane.view);
    }
    return lane.view.isNeighbour()
        ? PackedRecords.withNames(part, mission, hidden, Focus.ALL)
        : PackedRecords.of(lane.view.region(), part, mission.version(), hidden);
  }

  private BitSet hiddenIn(Lane lane, Feed.Part part) {
    BitSet hidden = new BitSet();
    long before = part.block().recordsPosition();
    boolean getsAll = lane.view.seesAll() || lane.view.isAnotherSide();
    List<Verdict> records =
        getsAll && before >= splits.sharedThrough(lane.view.region())
            ? List.of()
            : part.block().records();
    for (int i = 0; i < records.size(); i++) {
      hidden.set(
          i,
          (!getsAll
                  && !lane.endings.admits(
                      records.get(i), part.block().decidedMs(), lane.slice.get().mission()))
              || splits.hasLeft(lane.slice.get().mission(), records.get(i), before + i + 1));
    }
    return hidden;
  }

  private String heartbeat(boolean replay) {
    return ControlLine.HEARTBEAT.format(heartbeatContent(replay));
  }

  private ObjectNode heartbeatContent(boolean replay) {
    List<RegionPart> parts =
        lanes.values().stream()
            .map(
                lane ->
                    new RegionPart(
                        lane.view.region(),
                        lane.unavailable.size() == lane.slice.get().placement().shardCount(),
                        FeedHead.marking(Json.MAPPER.createObjectNode(), lane.unavailable)))
            .toList();
    ObjectNode content = Json.MAPPER.createObjectNode().put("cursor", cursor.text());
    content.setAll(cursor.isRegional() ? RegionPart.join(parts) : parts.getFirst().document());
    if (cursor.isRegional()) {
      content.put("region", lanes.firstEntry().getKey());
    }
    if (replay) {
      content.put("replay", true);
    }
    return content.put("now_ms", clockMs.getAsLong());
  }
}
