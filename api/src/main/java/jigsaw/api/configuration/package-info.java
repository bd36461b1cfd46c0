/**
 * The {@code Configuration} that the control group decides, and its stored forms. Nodes and clients
 * both read it.
 */
package jigsaw.api.configuration;
