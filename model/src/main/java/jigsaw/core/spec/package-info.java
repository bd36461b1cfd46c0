/**
 * A mission as immutable data: its roster, rules and places, how they have changed, and their
 * binary form.
 */
package jigsaw.core.spec;
