/** Keeps the state of old windows on disk, and reads it back. Start with {@code ArchivedPages}. */
package jigsaw.decide.archive;
