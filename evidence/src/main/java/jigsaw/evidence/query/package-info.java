/** What a replica tells operators: pages of evidence, and the status of its squads and agents. */
package jigsaw.evidence.query;
