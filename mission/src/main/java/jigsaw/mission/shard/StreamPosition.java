package jigsaw.mission.shard;

import jigsaw.wire.report.ToShard;

/** Which stream a source has, and how many of its reports are taken. */
record StreamPosition(long stream, long through) {
  static final StreamPosition NONE = new StreamPosition(ToShard.NO_STREAM, 0);

  /** Whether the report is this stream's next, or the first of a stream that replaces it. */
  boolean isFollowedBy(Entry.StreamReport next) {
    return next.stream() == stream
        ? next.number() == through + 1
        : next.number() == 1 && next.replaces() == stream;
  }

  static StreamPosition after(Entry.StreamReport report) {
    return new StreamPosition(report.stream(), report.number());
  }
}
