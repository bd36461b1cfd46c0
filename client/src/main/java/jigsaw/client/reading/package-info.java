/** Fetches, unpacks and bounds what nodes answer. */
package jigsaw.client.reading;
