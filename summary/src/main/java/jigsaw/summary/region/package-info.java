/**
 * What a fold reports only for other regions' sake. The fold still calls this code, which belongs
 * in the module {@code regions}.
 */
package jigsaw.summary.region;
