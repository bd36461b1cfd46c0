/** The live feed. {@code FeedStream} writes it for one reader. */
package jigsaw.node.http.feed;
