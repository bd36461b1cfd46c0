/**
 * Raft groups of three, on MicroRaft. Other modules use {@code Group} and implement {@code
 * StateMachine}.
 *
 * <p>The rest supplies MicroRaft's storage, transport and clock, and adds the {@code Gate}, which
 * keeps a member with an old or empty disk from voting.
 */
package jigsaw.consensus;
