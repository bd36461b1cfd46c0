/** Upgrading a cluster one node at a time. Start at {@link jigsaw.node.release.Upgrades}. */
package jigsaw.node.release;
