package jigsaw.client;

import jigsaw.core.verdict.Verdict;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.wire.Cursor;

/**
 * One record of the feed.
 *
 * @param cursor resumes just after this record
 * @param names of the rules, places and agents that the verdict holds as numbers. On a regional
 *     cluster they are those of the region that decided it
 * @param more whether the next record has arrived with this one, so that a flush can wait for it
 */
public record FeedRecord(Verdict verdict, Cursor cursor, VerdictJson names, boolean more) {
  /** The record as one line, with its cursor. */
  public String json() {
    return names.write(verdict, cursor.text());
  }

  /** The record for a person. */
  public String text() {
    return names.text().describe(verdict);
  }
}
