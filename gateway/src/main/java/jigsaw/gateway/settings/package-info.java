/** A gateway's own file, which {@link jigsaw.gateway.settings.GatewayFile} reads. */
package jigsaw.gateway.settings;
