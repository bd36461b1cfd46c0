/** {@code jigsaw demo}: a small fleet on a local cluster, with a running commentary. */
package jigsaw.swarm.demo;
