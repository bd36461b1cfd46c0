/**
 * Reaches a cluster from outside. {@code ClusterClient} reads verdicts and {@code AdminClient}
 * gives orders, through whichever nodes answer. {@code ClusterFolder} and {@code NodeFolder} hold
 * the settings and keys, and {@code LocalCluster} runs nodes on this machine.
 */
package jigsaw.client;
