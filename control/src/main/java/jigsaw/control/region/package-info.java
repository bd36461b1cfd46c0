/**
 * Messages and calls between regions. The control group and the shards still use this code, which
 * belongs in the module {@code regions}.
 */
package jigsaw.control.region;
