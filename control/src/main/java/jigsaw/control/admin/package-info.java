/**
 * How the configuration is read and changed: {@code Administration}, which all orders go through.
 */
package jigsaw.control.admin;
