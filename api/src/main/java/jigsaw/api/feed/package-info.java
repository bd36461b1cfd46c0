/** The feed's records as they are stored and sent, and how a reader chooses among them. */
package jigsaw.api.feed;
