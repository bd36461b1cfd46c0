/** The HTTP API and the metrics. {@code HttpApi} lists the routes. */
package jigsaw.server.http;
