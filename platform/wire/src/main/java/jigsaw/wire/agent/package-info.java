/**
 * The frames between an agent and a replica, as {@code docs/robot/wire-protocol.md} describes them.
 */
package jigsaw.wire.agent;
