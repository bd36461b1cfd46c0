/**
 * The control group, which decides the {@code Configuration}. {@code Control} is a node's link to
 * it, and takes orders.
 */
package jigsaw.control;
