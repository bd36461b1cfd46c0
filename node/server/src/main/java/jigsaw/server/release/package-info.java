/** Upgrading a cluster one node at a time. Start at {@link jigsaw.server.release.Upgrades}. */
package jigsaw.server.release;
