/** The store's blocks, journal frames and index files, as they lie in memory and on disk. */
package jigsaw.evidence.store.format;
