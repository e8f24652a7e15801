// What a proxy answers tells nothing of a request, and an outcome that isn't known is called so.

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  button,
  dropWholeFile,
  EDITS,
  HOSTS,
  name,
  openTable,
  page,
  press,
  see,
  storedRow,
  typeInto,
} from "./browser.js";

const POLL = /\/uploads\/\w+$/;
const UNKNOWN = /isn't known whether/;
const refusal = (/** @type {number} */ status, /** @type {string} */ code) => ({
  status,
  json: { error: { code, message: "No." } },
});
const FOREIGN = {
  "a 404": { status: 404, body: "no route" },
  "a 403 in JSON": { status: 403, json: { error: { code: "Forbidden", message: "Blocked" } } },
  "a 200 in JSON": { status: 200, json: { ok: true } },
};

/** @typedef {Parameters<import("playwright-core").Route["fulfill"]>[0]} Reply */

export function proxies() {
  /**
   * The next requests reach the cluster, and get these replies in place of its own.
   * @param {RegExp} url
   * @param {...Reply} replies
   */
  function replaceReplies(url, ...replies) {
    return page.route(url, async (route) => {
      const response = await route.fetch();
      await route.fulfill(replies.shift() ?? { response });
    });
  }

  /** @param {...Reply} replies to the first attempts */
  async function edit(...replies) {
    await openTable();
    await replaceReplies(EDITS, ...replies);
    await typeInto("gold", "tin");
    await press("Enter");
    const said = await page.locator(".toast").filter({ hasNotText: "Trying again" }).innerText();
    assert.equal((await storedRow("web-1")).tier, "tin");
    return said;
  }

  /**
   * @param {RegExp} url
   * @param {...Reply} replies
   */
  async function upload(url, ...replies) {
    await openTable();
    await dropWholeFile("nightly.csv", HOSTS.replace("gold", "tin"));
    await see("What will change");
    await replaceReplies(url, ...replies);
    await button(`Replace ${name}`).press("Enter");
    return page.locator("h2.done, .note.bad h2").innerText();
  }

  for (const [what, reply] of Object.entries(FOREIGN)) {
    it(`saves an edit once though its retry meets ${what} from a proxy`, async () => {
      assert.match(await edit({ status: 502 }, reply), /^Saved as version 2/);
    });

    it(`follows an upload past ${what} from a proxy`, async () => {
      assert.match(await upload(POLL, reply), /^Uploaded 3 rows/);
    });
  }

  for (const reply of [refusal(403, "forbidden"), { status: 413 }]) {
    it(`doesn't know an edit's outcome if its retry gets ${reply.status}`, async () => {
      const said = await edit({ status: 502 }, reply);
      assert.match(said, UNKNOWN);
      assert.doesNotMatch(said, /Couldn't/);
    });
  }

  it("doesn't know an upload's outcome if its poll is refused", async () => {
    assert.match(await upload(POLL, refusal(404, "upload_not_found")), UNKNOWN);
  });

  it("sends no file again that is too large for a proxy", async () => {
    assert.equal(await upload(/\/parts\/1$/, { status: 413 }), "The upload stopped");
    assert.equal((await storedRow("web-1")).tier, "gold");
  });

  it("saves no proxy's page as an export", async () => {
    await openTable();
    await replaceReplies(/\/export\?/, { status: 200, body: "Please sign in" });
    await press("e");
    await button("Download").press("Enter");
    assert.match(await page.locator(".toast").innerText(), /^The export failed/);
  });
}
