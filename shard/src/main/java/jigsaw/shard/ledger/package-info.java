/**
 * A shard's verdicts on disk, in the order decided. Every member writes the same bytes, so one can
 * repair its file from another's.
 */
package jigsaw.shard.ledger;
