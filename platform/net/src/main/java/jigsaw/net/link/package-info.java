/**
 * Connections over TLS. {@code TlsDialer} and {@code AgentListener} join agents to nodes, and
 * {@code TlsPeers} joins nodes to each other.
 */
package jigsaw.net.link;
