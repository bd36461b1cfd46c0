/** The operators' API. {@code HttpApi} lists every route. */
package jigsaw.node.http;
