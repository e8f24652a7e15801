// The server answers for preact.js from Preact's WebJar. These are its types.

export * from "preact";
