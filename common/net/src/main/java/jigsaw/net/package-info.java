/**
 * A real machine for the logic: Netty's event loops, files, and TLS between agents and nodes. Start
 * at {@code NettyHost}.
 */
package jigsaw.net;
