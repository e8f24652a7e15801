// Between two views, nothing is saved that the user didn't mean.

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  button,
  cell,
  cluster,
  colleagueSets,
  HOSTS,
  holdBack,
  name,
  numberedRows,
  openTable,
  page,
  press,
  see,
  storedRow,
  storedRows,
  tab,
  table,
  untilAllIsSent,
  visit,
} from "./browser.js";

export function loading() {
  /** Changes the address to that of a like table, which loads once the function that it gives is called. */
  async function setOutForTwin() {
    await cluster.call("POST", `${table}-twin/replace`, HOSTS.replace("bronze", "lead"));
    const release = await holdBack(/-twin$/);
    await page.evaluate((hash) => location.assign(hash), `#/tenants/acme/${name}-twin`);
    return async () => {
      release();
      await cell("lead").waitFor();
    };
  }

  const leftForTwin = () => page.locator(".trail", { hasText: "-twin" }).waitFor();

  async function assertNothingSaved() {
    await untilAllIsSent();
    assert.deepEqual(await storedRows(), HOSTS.split("\n").slice(1, -1));
    assert.equal((await cluster.call("GET", `${table}-twin`)).version, 1);
  }

  it("saves nothing in the last table under the next one's address", async () => {
    await openTable();
    const { x = 0, y = 0 } = (await cell("gold").boundingBox()) ?? {};
    const arrive = await setOutForTwin();
    await leftForTwin();
    await page.mouse.dblclick(x + 5, y + 5);
    await press(..."old", "Enter");
    await arrive();
    await assertNothingSaved();
  });

  it("saves no part of a value in either table if the next arrives in its middle", async () => {
    await openTable();
    await cell("gold").click();
    const arrive = await setOutForTwin();
    await leftForTwin();
    await press(..."pla");
    await arrive();
    await press(..."idx", "Enter");
    await assertNothingSaved();
  });

  it("shows the next view only after typing that began without it, whose end would run its shortcuts", async () => {
    await openTable();
    await cluster.call("POST", `${table}-twin/replace`, HOSTS);
    const release = await holdBack(/-twin$/);
    await page.evaluate((hash) => location.assign(hash), `#/tenants/acme/${name}-twin`);
    await leftForTwin();
    // The page's own timer, so that a busy machine makes no pause.
    const typist = await page.evaluate(() =>
      window.setInterval(() => dispatchEvent(new KeyboardEvent("keydown", { key: "a" })), 20),
    );
    await press(..."/a");
    release();
    await page.waitForResponse(/-twin$/);
    await page.waitForResponse(/-twin$/);
    await press(..."nna", "Enter");
    await page.evaluate((timer) => clearInterval(timer), typist);
    await cell("gold").waitFor();
    await assertNothingSaved();
  });

  it("runs no shortcut of the view that was left", async () => {
    await openTable();
    const arrive = await setOutForTwin();
    await leftForTwin();
    await press("e");
    await arrive();
    assert.equal(await page.locator("dialog").count(), 0);
  });

  it("saves no cell that was discarded on the way to another table", async () => {
    await openTable();
    await cell("gold").click();
    await press(..."half");
    const arrive = await setOutForTwin();
    await button("Discard").click();
    await leftForTwin();
    await arrive();
    await assertNothingSaved();
  });

  it("saves a cell of the page in sight whole, though the next page arrives in its middle", async () => {
    await openTable(numberedRows(2500));
    const key = await page.getByRole("gridcell").first().innerText();
    const release = await holdBack(/\/rows\?.*cursor=/);
    await button("Next page").click();
    await page.getByRole("gridcell").nth(1).click();
    await press(..."pay");
    release();
    await see("Page 2 of");
    await press(..."ments", "Enter");
    await see("Saved as version 2");
    assert.equal((await storedRow(key)).value, "payments");
  });

  for (const [where, label] of [
    ["Edits", "Clear all"],
    ["Edits", "Clear web-1"],
    ["Settings", "Purge history"],
    ["Settings", "Drop table"],
  ]) {
    it(`names the tenant and the table of “${label}”, whose question stays open over another`, async () => {
      await openTable();
      await colleagueSets("web-1", { tier: "tin" });
      await tab(where);
      await button(label).click();
      const arrive = await setOutForTwin();
      await arrive();
      assert.match(await page.getByRole("dialog").innerText(), new RegExp(`In acme/${name}\\n`));
    });
  }

  for (const [address, label, place] of [
    ["#/tenants/acme", "New table", "In acme"],
    ["#/tokens/acme", "New token", "In acme"],
    ["#/tokens", "New token", "In all tenants"],
  ]) {
    it(`says “${place}” in the question of “${label}”, which stays open over another view`, async () => {
      await visit(address, cluster.adminToken);
      await button(label).click();
      assert.match(await page.getByRole("dialog").innerText(), new RegExp(`${place}\\n`));
    });
  }
}
