/**
 * Turns the messages of VDA 5050, versions 2.0 and 2.1, into an agent's lines. Start at {@link
 * jigsaw.gateway.vda5050.VehicleStates}.
 */
package jigsaw.gateway.vda5050;
