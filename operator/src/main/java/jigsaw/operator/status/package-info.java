/** The state of the rules and the agents in the latest window. Start at {@code Overview}. */
package jigsaw.operator.status;
