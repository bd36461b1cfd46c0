/** A group's entries, snapshots and lists of members, as they are stored and sent. */
package jigsaw.consensus.log;
