/**
 * The routes that change a cluster. {@code AdminEndpoints} takes each order, and {@code
 * AdminActions} lists them.
 */
package jigsaw.node.http.orders;
