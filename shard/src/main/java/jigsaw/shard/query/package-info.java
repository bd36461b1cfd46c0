/**
 * Carries questions and the feed between nodes. {@code QueryService} asks the shards, and {@code
 * QueryServer} and {@code FeedPublisher} answer for one member.
 */
package jigsaw.shard.query;
