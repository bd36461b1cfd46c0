/** The regions of a cluster, as its configuration lists them. */
package jigsaw.api.region;
