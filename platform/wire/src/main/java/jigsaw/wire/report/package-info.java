/** The messages between a squad's replica and a shard. */
package jigsaw.wire.report;
