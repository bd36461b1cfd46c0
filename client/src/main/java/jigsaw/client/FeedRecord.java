package jigsaw.client;

import jigsaw.core.verdict.Verdict;
import jigsaw.wire.Cursor;

/**
 * One record of the feed.
 *
 * @param cursor resumes just after this record
 * @param json the record as one line, with that cursor
 */
public record FeedRecord(Verdict verdict, Cursor cursor, String json) {}
