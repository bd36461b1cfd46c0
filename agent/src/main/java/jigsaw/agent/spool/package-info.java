/**
 * An agent's log on its own disk. An event is synced here before it is sent, so that a restart
 * never gives its number to another event. Start at {@code Spool}.
 */
package jigsaw.agent.spool;
