/** Where alerts go: each {@code AlertRoute}, with its receiver and its earlier versions. */
package jigsaw.operator.alert.route;
