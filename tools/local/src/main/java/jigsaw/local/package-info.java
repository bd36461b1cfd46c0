/**
 * Makes the folders of a new cluster or region, and runs nodes on this machine. Start with {@code
 * LocalCluster}.
 */
package jigsaw.local;
