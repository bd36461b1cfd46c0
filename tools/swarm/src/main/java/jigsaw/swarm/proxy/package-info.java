/** A proxy that delays, throttles and cuts links, to stand in for a radio or a bad network. */
package jigsaw.swarm.proxy;
