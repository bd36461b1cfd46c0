/** Gives a cluster orders, through {@code AdminClient}, and backs up its nodes. */
package jigsaw.client.admin;
