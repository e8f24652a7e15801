// The user's files. Only their start is looked at.

const EXCERPT_SEARCH_BYTES = 8 << 20;

/** @param {Blob} file */
export async function kindOf(file) {
  const start = [...new Uint8Array(await file.slice(0, 4).arrayBuffer())];
  const startsWith = (/** @type {number[]} */ ...magic) => magic.every((byte, index) => start[index] === byte);
  if (startsWith(0x1f, 0x8b)) return "gzip";
  if (startsWith(0x28, 0xb5, 0x2f, 0xfd) || startsWith(0x50, 0x2a, 0x4d, 0x18)) return "zstd";
  if (startsWith(0x50, 0x41, 0x52, 0x31) && (await file.slice(-4).text()) === "PAR1") return "parquet";
  if (startsWith(0x50, 0x4b, 3, 4) || startsWith(0xd0, 0xcf, 0x11, 0xe0)) return "workbook";
  if (startsWith(0x89, 0x50, 0x4e, 0x47) || startsWith(0xff, 0xd8, 0xff)) return "picture";
  return startsWith(0xff, 0xfe) || startsWith(0xfe, 0xff) ? "wide text" : "text";
}

/**
 * Refuses what people take for a table, and no format reads.
 * @param {Blob} file
 */
export async function requireRows(file) {
  const kind = await kindOf(file);
  if (kind === "workbook")
    throw new Error("This is a workbook or a zip archive. Save the sheet as CSV, and upload that.");
  if (kind === "picture") throw new Error("This is a picture. Upload the table as a CSV, Parquet or JSON Lines file.");
}

/**
 * As the API names it, but empty for CSV.
 * @param {File} file
 */
export async function formatOf(file) {
  if ((await kindOf(file)) === "parquet") return "parquet";
  return /\.(jsonl|ndjson)(\.(gz|zst))?$/i.test(file.name) ? "jsonl" : "";
}

/**
 * A line's text, if it is near the start of a plain file.
 * @param {File} file
 * @param {number} line counted from 1
 */
export async function lineOf(file, line) {
  if ((await kindOf(file)) !== "text") return undefined;
  const text = await file.slice(0, EXCERPT_SEARCH_BYTES).text();
  if (text.includes("\0")) return undefined;
  const lines = text.split(/\r\n|[\r\n]/, line + 1);
  const mayBeCut = lines.length === line && file.size > EXCERPT_SEARCH_BYTES;
  return mayBeCut ? undefined : lines[line - 1];
}
