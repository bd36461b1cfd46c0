/** When an agent marks its windows, and the signing of its markers. */
package jigsaw.agent.marker;
