/**
 * What all parts of a stripe share: its replicas of squads and agents, its view of the store, and
 * the scheduler of its deferred work.
 */
package jigsaw.squad.state;
