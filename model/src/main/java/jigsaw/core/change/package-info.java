/**
 * Makes the next version of a running mission ({@code Amendment}), and says which changes concern
 * an agent ({@code MissionUpdate}).
 */
package jigsaw.core.change;
