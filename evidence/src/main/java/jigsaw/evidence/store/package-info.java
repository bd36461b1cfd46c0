/**
 * Events and markers on disk. {@code EvidenceStore} is the interface and {@code DiskStore} its
 * implementation.
 *
 * <p>An append goes to a journal, whose syncs are shared. In the background, journals become
 * indexed segments, which are scrubbed and in the end expire.
 */
package jigsaw.evidence.store;
