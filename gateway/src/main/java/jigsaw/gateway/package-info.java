/**
 * Runs the agents of robots that only publish MQTT, many in one process. {@link
 * jigsaw.gateway.MqttGateway} lists a message's steps.
 */
package jigsaw.gateway;
