/**
 * An agent's log: its events and markers, their one encoding, and the digest that a marker signs.
 */
package jigsaw.core.log;
