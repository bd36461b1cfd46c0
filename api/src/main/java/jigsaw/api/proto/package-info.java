/** Reads Protobuf messages that come from a disk or from another node. */
package jigsaw.api.proto;
