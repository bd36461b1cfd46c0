/** The commands that create, start, stop and change a cluster and its nodes. */
package jigsaw.cli.cluster;
