/** What a stripe knows of its squads and agents. Start at {@code SquadReplica}. */
package jigsaw.evidence.state;
