/**
 * Reads and writes the bytes of stored and wire formats, and their checksums. Bad input gives a
 * {@code MalformedException}, never another exception or a huge allocation.
 */
package jigsaw.core.bytes;
