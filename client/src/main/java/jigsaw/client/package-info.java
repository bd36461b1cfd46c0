/**
 * Reaches a cluster from outside. {@code ClusterClient} reads verdicts through whichever nodes
 * answer. {@code ClusterFolder} and {@code NodeFolder} hold the settings and keys.
 */
package jigsaw.client;
