// The node serves this library from its own jar.
export * from "preact";
