/**
 * Classes generated from the Protobuf schemas in {@code src/main/proto}, one package for each file.
 *
 * <p>Stored data outlives a release, so never reuse or retype a field's number: reserve it. Convert
 * to the product's own types where the bytes are read, and keep these classes out of the logic.
 */
package jigsaw.schema;
