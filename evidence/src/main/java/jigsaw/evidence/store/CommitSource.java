package jigsaw.evidence.store;

import java.util.function.Consumer;
import jigsaw.core.log.LogKind;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.evidence.store.format.JournalFrame;
import jigsaw.evidence.store.format.JournalWriter;
import jigsaw.host.GroupCommit;
import org.jspecify.annotations.Nullable;

/** Gathers appends into journal frames, and starts a new generation when one is full. */
final class CommitSource implements GroupCommit.Source {
  private static final int SMALL_BYTES = 64 << 10;

  private final Catalog catalog;
  private final Conflicts conflicts;
  private final JournalWriter journal;
  private final int generationBytes;
  private final Consumer<Generation> full;
  private JournalFrame filling = new JournalFrame();
  private JournalFrame writing = new JournalFrame();
  private long writingBytes;
  private long closingGeneration;
  private boolean loopIsBusy;

  CommitSource(
      Catalog catalog,
      Conflicts conflicts,
      JournalWriter journal,
      int generationBytes,
      Consumer<Generation> full) {
    this.catalog = catalog;
    this.conflicts = conflicts;
    this.journal = journal;
    this.generationBytes = generationBytes;
    this.full = full;
  }

  void add(EncodedBatch batch, boolean supersedes, boolean continues) {
    filling.add(batch, supersedes);
    catalog.active().add(batch, supersedes, continues);
  }

  void noteDurable(int agent, LogKind log, long first, long last) {
    filling.noteDurable(agent, log, first, last);
  }

  /** The next commit ends the present generation. Returns false if that holds nothing. */
  boolean closeGeneration() {
    boolean used = catalog.active().weightBytes() > 0;
    closingGeneration = used ? catalog.active().number() : 0;
    return used;
  }

  long unsyncedBytes() {
    return filling.recordBytes() + writingBytes;
  }

  void releaseBuffers() {
    if (unsyncedBytes() == 0) {
      filling = new JournalFrame();
      writing = new JournalFrame();
    }
  }

  void keepNextOffTheLoop() {
    loopIsBusy = filling.recordBytes() > 0;
  }

  /** Whether the next commit is one short write and one sync, for which the loop has time. */
  boolean isSmall() {
    return !loopIsBusy
        && filling.recordBytes() <= SMALL_BYTES
        && journal.hasRoomFor(catalog.active().number(), filling.sealedBytes());
  }

  @Override
  public GroupCommit.@Nullable Commit takeCommit() {
    Generation generation = catalog.active();
    boolean due =
        generation.weightBytes() >= generationBytes || generation.number() == closingGeneration;
    if (due && !catalog.isCompacting()) {
      full.accept(generation);
    } else if (generation.weightBytes() >= 2L * generationBytes) {
      // Compaction is behind. Holding commits back makes the caller refuse input.
      return null;
    }
    loopIsBusy = false;
    JournalFrame frame = filling;
    filling = writing;
    writing = frame;
    writingBytes = frame.recordBytes();
    long number = generation.number();
    Runnable saveConflicts = conflicts.takeSave();
    return () -> {
      if (saveConflicts != null) {
        saveConflicts.run();
      }
      journal.commit(number, frame);
    };
  }

  @Override
  public void committed() {
    writing.clear();
    writingBytes = 0;
  }
}
