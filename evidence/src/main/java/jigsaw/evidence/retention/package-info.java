/** Deletes evidence that has expired, or whose squad has moved to other nodes. */
package jigsaw.evidence.retention;
