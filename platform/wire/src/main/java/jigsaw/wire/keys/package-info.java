/** Agents' signing keys, and the exact bytes that they sign. */
package jigsaw.wire.keys;
