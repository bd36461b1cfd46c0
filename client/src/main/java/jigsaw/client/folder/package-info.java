/** The smaller files of a cluster's folder, and of a node's. */
package jigsaw.client.folder;
