/**
 * What an agent records when it could not record an event as it happened, and what it advises its
 * operator to do.
 */
package jigsaw.agent.repair;
