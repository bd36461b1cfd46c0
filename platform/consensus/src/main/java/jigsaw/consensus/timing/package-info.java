/** When a member's tasks run, and how long its links take. */
package jigsaw.consensus.timing;
