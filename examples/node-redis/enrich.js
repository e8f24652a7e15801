// Copies JSON log events from standard input to standard output, adding each one's row from its tenant's hosts table.
import { createInterface } from "node:readline";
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

// The newest version seen of each table. Sent with every lookup, it keeps answers from going back.
const versions = new Map();

async function enrich(line) {
  const event = JSON.parse(line);
  const table = `${event.tenant ?? ""}/hosts`;
  const added = {};
  try {
    const minVersion = String(versions.get(table) ?? 0);
    const host = String(event.host ?? "");
    const [version, , columns, values] = await redis.sendCommand(["LOOKUP", table, minVersion, host]);
    versions.set(table, Math.max(version, versions.get(table) ?? 0));
    added.hosts_version = version;
    added.host_row = values && Object.fromEntries(columns.map((column, i) => [column, values[i]]));
  } catch (error) {
    if (!(error instanceof ErrorReply)) throw error;
    added.hosts_error = error.message.split(" ")[0].toLowerCase();
  }
  // The event's own text is kept, since JSON.parse rounds numbers of 64 bits.
  const comma = Object.keys(event).length > 0 ? "," : "";
  return line.trimEnd().slice(0, -1) + comma + JSON.stringify(added).slice(1) + "\n";
}

// The client pipelines the lookups that are under way together, and map keeps the events in order.
const lines = Readable.from(createInterface({ input: process.stdin, crlfDelay: Infinity }));
await pipeline(lines.map(enrich, { concurrency: 1000 }), process.stdout);
await redis.close();
