/**
 * Carries facts and coverage between the shards of different regions. A shard's leader still calls
 * this code, which belongs in the module {@code regions}. Start with {@code Crossing}.
 */
package jigsaw.shard.region;
