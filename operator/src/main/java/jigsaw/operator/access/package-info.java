/**
 * Who may use the API: each {@code Person}, and the orders that change the list of {@code People}.
 */
package jigsaw.operator.access;
