// Copies JSON log events from standard input to standard output, adding each one's row from its tenant's hosts table.
import { Readable } from "node:stream";
import { pipeline } from "node:stream/promises";
import { createClient, ErrorReply } from "redis";

const [url] = process.argv.slice(2);
const token = process.env.ALMANAC_TOKEN;
if (!url || !token) {
  console.error("Usage: ALMANAC_TOKEN=... node enrich.js redis://HOST:RESP_PORT < events.jsonl");
  process.exit(2);
}

const redis = await createClient({ url, password: token }).connect();
// The client connects again by itself, and later lookups wait for that. Without a listener, the program would end.
redis.on("error", (error) => console.error(`${url}: ${error.message}`));

// The newest version seen of each table. Sent with every lookup, it keeps answers from going back.
const versions = new Map();

async function lookUp(table, host) {
  const minVersion = versions.get(table) ?? 0;
  try {
    return await redis.sendCommand(["LOOKUP", table, String(minVersion), host]);
  } catch (error) {
    if (minVersion === 0 || !error.message.startsWith("VERSION_EXPIRED")) throw error;
    // A recovery from a backup has lost that version.
    if (versions.get(table) === minVersion) versions.delete(table);
    return lookUp(table, host);
  }
}

const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|(-?\d[\d.eE+-]*)/g;

// Null for a line that is no JSON object, which is passed on as it is. Numbers become texts, so that no key is rounded.
function eventIn(line) {
  try {
    const value = JSON.parse(line);
    if (typeof value !== "object" || Array.isArray(value)) return null;
    return JSON.parse(line.replace(STRING_OR_NUMBER, (token, number) => (number ? `"${number}"` : token)));
  } catch {
    return null;
  }
}

const textOf = (value) => (value === undefined || typeof value === "object" ? "" : String(value));

// Lines are held with one character for each byte, so that bytes which aren't UTF-8 pass unchanged.
const bytesOf = (line) => Buffer.from(line, "latin1");

async function enrich(line) {
  const event = eventIn(bytesOf(line).toString());
  if (!event) return bytesOf(line + "\n");
  const table = `${textOf(event.tenant)}/hosts`;
  const added = {};
  try {
    const [version, , columns, values] = await lookUp(table, textOf(event.host));
    versions.set(table, Math.max(version, versions.get(table) ?? 0));
    added.hosts_version = version;
    added.hosts_row = values && Object.fromEntries(columns.map((column, i) => [column, values[i]]));
  } catch (error) {
    added.hosts_error = error instanceof ErrorReply ? error.message.split(" ")[0].toLowerCase() : "no_reply";
  }
  // The event's own text is kept, since JSON.parse rounds numbers of 64 bits.
  const comma = Object.keys(event).length > 0 ? "," : "";
  return Buffer.concat([bytesOf(line.trimEnd().slice(0, -1)), Buffer.from(comma + JSON.stringify(added).slice(1) + "\n")]);
}

// Not by node:readline, which also ends a line at characters that JSON allows in a text.
async function* linesOf(input) {
  let rest = "";
  for await (const chunk of input.setEncoding("latin1")) {
    const [first, ...others] = chunk.split("\n");
    rest += first;
    for (const next of others) {
      yield rest.replace(/\r$/, "");
      rest = next;
    }
  }
  if (rest) yield rest;
}

// The client pipelines the lookups that are under way together, and map keeps the events in order.
const lines = Readable.from(linesOf(process.stdin));
await pipeline(lines.map(enrich, { concurrency: 1000 }), process.stdout);
await redis.close();
