/**
 * What squads and shards tell each other: facts, coverage, and requests for the events behind a
 * total. A {@code Report} carries them.
 */
package jigsaw.core.report;
