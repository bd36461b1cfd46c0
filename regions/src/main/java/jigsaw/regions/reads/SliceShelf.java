package jigsaw.regions.reads;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import jigsaw.api.proto.RegionMessages;
import jigsaw.control.placement.ShelvedSlices;
import jigsaw.control.region.RegionAwayException;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.MissionCodec;
import jigsaw.host.Disk;
import jigsaw.operator.SavedState;
import jigsaw.schema.view.SliceVersion;
import jigsaw.schema.view.StoredSlice;
import jigsaw.schema.view.ViewQuestion;
import jigsaw.wire.Cursor;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.KeyRing;
import org.jspecify.annotations.Nullable;

/**
 * What each other region was last known to hold, so that its places can be listed as unavailable
 * while it is away. The copies are on disk, and in memory only while readers use them. Any thread
 * may call this.
 */
public final class SliceShelf {
  /** A region answers this with a {@link StoredSlice}. */
  public static final String SLICE = "slice";

  /** The same with the names of far sites, which only a proof needs. */
  public static final String WHOLE_SLICE = "whole-slice";

  /** And this with the text of a recent cursor. */
  public static final String HEAD = "head";

  private static final Duration IN_MEMORY = Duration.ofMinutes(1);
  private static final Duration HEAD_SAVED_EVERY = Duration.ofMinutes(1);
  private static final Comparator<SliceVersion> AGE =
      Comparator.comparingLong(SliceVersion::getHistory)
          .thenComparingInt(SliceVersion::getVersion)
          .thenComparingInt(SliceVersion::getKeys);

  private final class Copy {
    final SavedState sliceFile;
    final SavedState headFile;

    /** Held while the slice is fetched, which must not keep readers from the old one. */
    final Object fetching = new Object();

    SliceVersion version = SliceVersion.getDefaultInstance();

    int[] names = {};

    /** Kept while the disk has failed to take it. */
    @Nullable StoredSlice unsaved;

    @Nullable KnownSlice inMemory;
    long usedNanos;
    @Nullable Cursor head;
    long headSavedNanos = System.nanoTime() - HEAD_SAVED_EVERY.toNanos();

    Copy(String region) {
      sliceFile = new SavedState(disk.get(), ShelvedSlices.fileOf(region, ShelvedSlices.SLICE));
      headFile = new SavedState(disk.get(), ShelvedSlices.fileOf(region, ".head"));
      stored().ifPresent(this::note);
      headFile.load(in -> head = Cursor.parse(in.text()));
    }

    Optional<StoredSlice> stored() {
      List<StoredSlice> found = new ArrayList<>();
      sliceFile.load(
          in -> found.add(RegionMessages.parse(StoredSlice.parser(), in.raw(in.remaining()))));
      return found.stream().findFirst();
    }

    synchronized Optional<KnownSlice> slice() {
      usedNanos = System.nanoTime();
      if (inMemory == null) {
        inMemory =
            Optional.ofNullable(unsaved).or(this::stored).map(SliceShelf::decode).orElse(null);
        version = inMemory == null ? SliceVersion.getDefaultInstance() : version;
      }
      return Optional.ofNullable(inMemory);
    }

    private void note(StoredSlice slice) {
      version = slice.getVersion();
      names = slice.getNamesList().stream().mapToInt(hash -> hash).toArray();
    }

    synchronized boolean mayName(String name) {
      return Arrays.binarySearch(names, ShelvedSlices.hashOf(name)) >= 0;
    }

    synchronized SliceVersion version() {
      return version;
    }

    synchronized void keep(StoredSlice told) {
      if (AGE.compare(told.getVersion(), version) > 0) {
        sliceFile.save(new ByteWriter().raw(told.toByteArray()));
        unsaved = stored().filter(told::equals).isPresent() ? null : told;
        note(told);
        inMemory = null;
      }
    }

    synchronized void keep(Cursor told) {
      head = told;
      if (System.nanoTime() - headSavedNanos >= HEAD_SAVED_EVERY.toNanos()) {
        headSavedNanos = System.nanoTime();
        headFile.save(new ByteWriter().text(told.text()));
      }
    }

    synchronized Optional<Cursor> head() {
      return Optional.ofNullable(head);
    }

    synchronized void dropIfUnused() {
      inMemory = System.nanoTime() - usedNanos > IN_MEMORY.toNanos() ? null : inMemory;
    }
  }

  private final FarCalls calls;
  private final Supplier<Disk> disk;
  private final Supplier<List<String>> regions;
  private final Map<String, Copy> copies = new ConcurrentHashMap<>();

  /** {@code regions} are those that this node knows of. */
  public SliceShelf(FarCalls calls, Supplier<Disk> disk, Supplier<List<String>> regions) {
    this.regions = regions;
    this.calls = calls;
    this.disk = disk;
  }

  /** Empty if this node has never heard the region, and the cluster was not made with it. */
  public Optional<KnownSlice> lastKnown(String region) {
    return copyOf(region).slice();
  }

  /** False if the copy has no agent or place of that name. It need not be read for this. */
  public boolean mayName(String region, String name) {
    return copyOf(region).mayName(name);
  }

  /** The region's slice as it is now, with nothing left out; empty if it is away. */
  public Optional<KnownSlice> whole(String region) {
    try (FarAnswer answer =
        new FarAnswer(calls, region, ViewQuestion.newBuilder().setRoute(WHOLE_SLICE).build())) {
      return Optional.of(decode(RegionMessages.parse(StoredSlice.parser(), answer.next())));
    } catch (RegionAwayException e) {
      return Optional.empty();
    }
  }

  public SliceVersion version(String region) {
    return copyOf(region).version();
  }

  /** A place that the region's feed has reached. */
  public Optional<Cursor> lastHead(String region) {
    return copyOf(region).head();
  }

  /**
   * The slice of that version, or a later one of the same history.
   *
   * @throws RegionAwayException if it must be fetched, and cannot be
   */
  public KnownSlice atLeast(String region, SliceVersion wanted) {
    Copy copy = copyOf(region);
    catchUp(region, wanted);
    synchronized (copy) {
      return copy.slice()
          .filter(
              _ ->
                  copy.version.getHistory() == wanted.getHistory()
                      && copy.version.getVersion() >= wanted.getVersion())
          .orElseThrow(() -> new RegionAwayException(region, "its nodes differ on its mission"));
    }
  }

  /** Asks how far the region has come, and fetches its slice if that has changed. */
  public boolean look(String region) {
    try (FarAnswer answer =
        new FarAnswer(calls, region, ViewQuestion.newBuilder().setRoute(HEAD).build())) {
      copyOf(region).keep(Cursor.parse(new String(answer.next(), StandardCharsets.UTF_8)));
      catchUp(region, answer.slice());
      return true;
    } catch (RegionAwayException e) {
      return false;
    }
  }

  public void dropUnused() {
    copies.values().forEach(Copy::dropIfUnused);
  }

  /** Fetches the slice unless the copy is as new. It throws {@link RegionAwayException}. */
  public void catchUp(String region, SliceVersion wanted) {
    Copy copy = copyOf(region);
    if (AGE.compare(copy.version(), wanted) >= 0) {
      return;
    }
    synchronized (copy.fetching) {
      if (AGE.compare(copy.version(), wanted) < 0) {
        try (FarAnswer answer =
            new FarAnswer(calls, region, ViewQuestion.newBuilder().setRoute(SLICE).build())) {
          StoredSlice told = RegionMessages.parse(StoredSlice.parser(), answer.next());
          // Otherwise nobody would be asked about what it has handed over.
          if (!regions.get().containsAll(told.getSplitOffList())) {
            throw new RegionAwayException(
                region, "it has been split, and this node has yet to hear how");
          }
          copy.keep(told);
        }
      }
    }
  }

  private Copy copyOf(String region) {
    return copies.computeIfAbsent(region, Copy::new);
  }

  private static KnownSlice decode(StoredSlice stored) {
    return new KnownSlice(
        MissionCodec.decode(stored.getMission().toByteArray()),
        Placement.read(new ByteReader(stored.getPlacement().toByteArray())),
        KeyRing.decode(stored.getKeys().toByteArray()));
  }
}
