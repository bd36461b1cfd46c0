/** The orders that change the mission, its plans, its keys and the number of shards. */
package jigsaw.control.orders;
