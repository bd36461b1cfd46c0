package jigsaw.mission.control;

/** What a node knows of the disk that it started from. Any thread may ask. */
public interface Start {
  long NOT_CONFIRMED = Long.MAX_VALUE;

  /** The latest revision at some time since the start, or {@link #NOT_CONFIRMED}. */
  long confirmedRevision();

  default boolean isFromBackup() {
    return false;
  }
}
