// Chromium and a real node for the web page's tests, and the steps that they share.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, afterEach, before, beforeEach } from "node:test";
import { chromium } from "playwright-core";
import { startCluster } from "./cluster.js";

export const TENANT = "/v1/tenants/acme";
export const HOSTS = "host,team,tier\nweb-1,core,gold\nweb-2,core,silver\nweb-3,search,bronze\n";
export const UNAVAILABLE = {
  status: 503,
  json: {
    error: { code: "unavailable", message: "The builder b doesn't answer. Try again with the same idempotency key." },
  },
};
const BROWSER_FLAGS = [
  "--disable-gpu",
  "--disable-quic",
  "--disable-background-networking",
  "--disable-component-update",
];

/** @type {Awaited<ReturnType<typeof startCluster>>} */
export let cluster;
/** @type {import("playwright-core").Browser} */
export let browser;
/** @type {import("playwright-core").Page} */
export let page;
/** @type {string[]} script errors, and breaches of the Content-Security-Policy */
let faults = [];
export let writeToken = "";
let tables = 0;
/** The name and path of the running test's own table. */
export let name = "";
export let table = "";

export const button = (/** @type {string} */ label) => page.getByRole("button", { name: label, exact: true });
export const cell = (/** @type {string} */ text) => page.getByRole("gridcell", { name: text, exact: true });
export const see = (/** @type {string | RegExp} */ text) => page.getByText(text).first().waitFor();
export const tab = (/** @type {string} */ label) => page.getByRole("link", { name: label, exact: true }).click();

/** @param {...string} keys */
export async function press(...keys) {
  for (const key of keys) await page.keyboard.press(key);
}

/** @param {string} token */
export async function signIn(token) {
  await page.getByLabel("Token").fill(token);
  await press("Enter");
}

/**
 * Goes to an address as the holder of a token. Loading the page takes most of a test's time, so a session is reused.
 * @param {string} hash
 * @param {string} token
 */
export async function visit(hash, token) {
  await page.goto(`${cluster.url}/${hash}`);
  if ((await page.evaluate(() => sessionStorage.getItem("almanac.token"))) === token) return;
  await page.evaluate(() => sessionStorage.removeItem("almanac.token"));
  await page.reload();
  await signIn(token);
}

export async function openTable(csv = HOSTS, token = writeToken) {
  await cluster.call("POST", `${table}/replace`, csv);
  await visit(`#/tenants/acme/${name}`, token);
  await page.getByRole("heading", { name, exact: true }).waitFor();
  await page.getByRole("gridcell").first().waitFor();
}

/** The table as the server has it, one text a row. */
export async function storedRows() {
  /** @type {{rows: Record<string, string>[]}} */
  const { rows } = await cluster.call("GET", `${table}/rows`);
  return rows.map((row) => Object.values(row).join(",")).sort();
}

/**
 * @param {string} key
 * @returns {Promise<Record<string, string>>}
 */
export async function storedRow(key) {
  const { version } = await cluster.call("GET", table);
  return (await cluster.call("GET", `${table}/rows/${key}?min_version=${version}`)).row;
}

/** @param {number} rows of the keys `k0` and on, with the values `v0` and on */
export const numberedRows = (rows) =>
  `key,value\n${Array.from({ length: rows }, (_, index) => `k${index},v${index}\n`).join("")}`;

/**
 * @param {string} key
 * @param {Record<string, string>} cells
 */
export const colleagueSets = (key, cells) => cluster.call("PATCH", `${table}/rows/${key}`, cells);

/**
 * @param {string} text that the cell shows
 * @param {string} value
 */
export async function typeInto(text, value) {
  await cell(text).dblclick();
  await page.keyboard.insertText(value);
}

/**
 * @param {string} fileName
 * @param {string | Buffer} content
 */
export async function dropFile(fileName, content) {
  const dataTransfer = await page.evaluateHandle(
    ({ fileName, bytes }) => {
      const transfer = new DataTransfer();
      transfer.items.add(new File([new Uint8Array(bytes)], fileName));
      return transfer;
    },
    { fileName, bytes: [...Buffer.from(content)] },
  );
  // A view that is still loading takes no file.
  await page.waitForFunction((dataTransfer) => {
    dispatchEvent(new DragEvent("dragenter", { dataTransfer }));
    return document.querySelector(".drop-cover") !== null;
  }, dataTransfer);
  await page.dispatchEvent(".drop-cover", "drop", { dataTransfer });
}

/**
 * Drops a file on a table that exists, and says that it is no export.
 * @type {typeof dropFile}
 */
export async function dropWholeFile(fileName, content) {
  await dropFile(fileName, content);
  await button("No, replace the table with it").click();
}

/** Where the page writes rows. */
export const EDITS = /\/edits$/;

/**
 * Holds requests back until the function that it gives is called.
 * @param {RegExp} url
 * @param {string} [method] of the only requests to hold back
 */
export async function holdBack(url, method) {
  let release = () => {};
  const released = new Promise((resolve) => {
    release = () => resolve(null);
  });
  await page.route(url, async (route) => {
    if (!method || route.request().method() === method) await released;
    await route.continue();
  });
  return release;
}

/**
 * Runs a step just before the page's next such write reaches the cluster.
 * @param {RegExp} url
 * @param {() => Promise<unknown>} step
 */
export async function justBefore(url, step) {
  let isDue = true;
  await page.route(url, async (route) => {
    if (isDue && route.request().method() !== "GET") {
      isDue = false;
      await step();
    }
    await route.continue();
  });
}

/** Until the page would let its user leave unasked. */
export const untilAllIsSent = () =>
  page.waitForFunction(() => dispatchEvent(new Event("beforeunload", { cancelable: true })));

export async function download() {
  const [file] = await Promise.all([page.waitForEvent("download"), button("Download").click()]);
  return { fileName: file.suggestedFilename(), text: readFileSync(await file.path(), "utf8") };
}

/** @param {string} store the module's URL */
async function dropLeftovers(store) {
  const { app } = await import(store);
  Object.assign(app, { toasts: [], dialogs: [] }, app.view?.typing?.() && { view: null });
}

/** Starts both for the suite that calls it, and gives each test a table's name of its own. */
export function useBrowser() {
  before(async () => {
    cluster = await startCluster();
    browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: BROWSER_FLAGS });
    await cluster.call("PUT", TENANT);
    writeToken = (await cluster.call("POST", `${TENANT}/tokens`, { access: "write" })).token;
    // The test of HTTPS has a private CA.
    page = await (await browser.newContext({ ignoreHTTPSErrors: true })).newPage();
    page.on("pageerror", (error) => faults.push(error.message));
    page.on("console", (message) => message.text().includes("Content Security Policy") && faults.push(message.text()));
    page.on("dialog", (dialog) => dialog.accept());
  });

  after(async () => {
    await browser?.close();
    await cluster?.stop();
  });

  beforeEach(() => {
    name = `hosts${++tables}`;
    table = `${TENANT}/tables/${name}`;
    faults = [];
  });

  afterEach(async () => {
    await page.unrouteAll({ behavior: "wait" });
    if (page.url().startsWith(cluster.url)) await page.evaluate(dropLeftovers, "/web/store.js");
    assert.deepEqual(faults, []);
  });
}
