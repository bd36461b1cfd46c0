package jigsaw.decide.archive;

/**
 * Where a shard puts the state of old windows, for good. It comes back by a {@link ArchiveRead}.
 */
public interface Archive {
  /** Returns the page's address, which depends only on what was stored before it. */
  long append(byte[] page);
}
