/**
 * Makes the next version of a running mission ({@code Amendment}), and the part of it that an agent
 * needs ({@code MissionUpdate}).
 */
package jigsaw.core.change;
