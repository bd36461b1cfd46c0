/**
 * A real machine: {@code NettyHost} gives it loops and disks, and {@code Authority} and {@code
 * ClusterTrust} its certificates.
 */
package jigsaw.net;
