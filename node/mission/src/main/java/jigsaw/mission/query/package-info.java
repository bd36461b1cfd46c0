/**
 * Reads verdicts from the shards: the live feed, scans and roll-ups. {@code QueryService} asks from
 * any node, and {@code QueryServer} and {@code FeedPublisher} answer on a shard's member.
 */
package jigsaw.mission.query;
