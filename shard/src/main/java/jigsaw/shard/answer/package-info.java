/**
 * What readers may ask of the shards, in {@code MissionQueries}, and how records are summed up into
 * the answers.
 */
package jigsaw.shard.answer;
