/**
 * The first part of every rule: which agents and events concern it, and at which places they count.
 * Start at {@code Filter}. Any type of rule may use any of these.
 */
package jigsaw.core.filter;
