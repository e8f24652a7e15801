// Finding a row, a change or a table.

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  button,
  cell,
  cluster,
  colleagueSets,
  HOSTS,
  name,
  numberedRows,
  openTable,
  page,
  press,
  see,
  storedRow,
  tab,
  table,
  typeInto,
  UNAVAILABLE,
  visit,
  writeToken,
} from "./browser.js";

export function finding() {
  const find = (/** @type {string} */ text) => page.getByLabel("Find").fill(text);

  it("finds a large table's rows by any cell, and says how far it has looked", async () => {
    await openTable(numberedRows(100_500));
    // As the pages of a table that is too large to search in one stretch.
    const slow = /contains=nowhere/;
    await page.route(slow, (route) =>
      route.fulfill({ json: { version: 1, rows: [], progress: 0.43, next_cursor: "c" } }),
    );
    await find("nowhere");
    await see("No row in the first 43% of the table holds “nowhere”");
    await page.unroute(slow);
    await page.route(slow, (route) => route.continue({ url: route.request().url().replace("cursor=c", "cursor=") }));
    await button("Search further").click();
    await see("No row holds “nowhere”");
    await find("V777");
    await see(/rows in the first \d+% of the table/);
    assert.equal(await page.getByRole("gridcell", { name: /^v777/ }).count(), 100);
    await button("Next page").click();
    await see(/^111 rows$/);
    assert.equal(await page.getByRole("gridcell", { name: /^v777/ }).count(), 11);
  });

  it("finds a word that a colleague saves after it was searched for in vain", async () => {
    await openTable(numberedRows(1500));
    await find("novel");
    await see("No row holds “novel”");
    await colleagueSets("k7", { value: "a Novel one" });
    await cell("a Novel one").waitFor();
    await cluster.call("POST", `${table}/merge`, "key,value\nk8,novel too\n");
    await cell("novel too").waitFor();
  });

  for (const rows of [3, 1500]) {
    it(`finds a value that was pasted with a space after it, among ${rows} rows`, async () => {
      await openTable(`${numberedRows(rows)}other,needle\n`);
      await find("needle ");
      await see(/^1 row$/);
      await cell("needle").waitFor();
    });
  }

  it("finds a text in a small table in any case, as the server would", async () => {
    await openTable("id,name\n1,ΚΩΣΤΑΣ\n2,Straße\n3,sıcak\n");
    for (const [text, found] of Object.entries({ ΚΩΣ: "ΚΩΣΤΑΣ", STRASSE: "Straße", Sı: "sıcak" })) {
      await find("sicak");
      await see("No row holds");
      await find(text);
      await cell(found).waitFor();
    }
  });

  it("shows a key's row at once, and the other rows that hold it when asked", async () => {
    await openTable(`${numberedRows(1500)}other,see k1234\n`);
    await find("k1234");
    await see(/^1 row$/);
    await button("Search all columns").click();
    await typeInto("see k1234", "changed");
    await press("Enter");
    await see("Saved as version 2");
    assert.deepEqual(await page.getByRole("gridcell", { name: /^(v1234|changed)$/ }).allInnerTexts(), [
      "v1234",
      "changed",
    ]);
  });

  it("finds and edits a row by its key while no builder answers, and lists the rows once one does", async () => {
    await cluster.call("POST", `${table}/replace`, HOSTS);
    await page.route(/\/rows\?|\/edits\/lookup$/, (route) => route.fulfill(UNAVAILABLE));
    await visit(`#/tenants/acme/${name}`, writeToken);
    assert.doesNotMatch(await page.locator(".note").innerText(), /idempotency/);
    await find("web-1");
    await typeInto("gold", "tin");
    await press("Enter");
    await see("Saved as version 2");
    assert.equal((await storedRow("web-1")).tier, "tin");
    await find("");
    await page.unrouteAll();
    await cell("bronze").waitFor();
  });

  it("names an edit's key and its author in the history, on a phone too", async (test) => {
    await openTable();
    await colleagueSets("web-2", { tier: "tin" });
    const size = page.viewportSize();
    test.after(() => size && page.setViewportSize(size));
    await page.setViewportSize({ width: 375, height: 700 });
    await tab("History");
    const line = page.locator("tr").filter({ has: button("Inspect version 2") });
    assert.match(await line.innerText(), /1 row written: web-2.*admin/s);
  });

  it("has the buttons of a column in sight however long its name, and the admin's pages on a phone", async (test) => {
    const long = "tier_".repeat(20);
    await openTable(HOSTS.replace("tier", long), cluster.adminToken);
    const size = page.viewportSize();
    test.after(() => size && page.setViewportSize(size));
    await tab("Settings");
    await button(`Remove ${long}`).waitFor();
    for (const width of [1280, 375]) {
      await page.setViewportSize({ width, height: 700 });
      assert.equal(await page.locator(".sheet").evaluate((sheet) => sheet.scrollWidth - sheet.clientWidth), 0);
    }
    await tab("Cluster");
    await page.getByRole("link", { name: "All tokens" }).waitFor();
    await tab("Usage");
  });

  it("labels a row's history as it does the commits", async () => {
    await openTable();
    await cluster.call("POST", `${table}/columns`, { remove: ["team"] });
    const { upload } = await cluster.call("POST", `${table}/merge`, "host,tier\nweb-1,tin\n");
    await cluster.call("POST", `${table}/uploads/${upload}/undo`);
    await see("version 4");
    await tab("History");
    await page.getByLabel("Key of a row").fill("web-1");
    await press("Enter");
    await see("The history has nothing earlier.");
    assert.match(await page.getByRole("dialog").innerText(), /4\s+undo.*3\s+merge.*2\s+columns\s+removed team/s);
  });

  it("shows one row's changes with their authors, also where the history has been purged", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "lead" });
    await cluster.call("POST", `${table}/purge`);
    await colleagueSets("web-2", { tier: "tin" });
    const headers = { Authorization: `Bearer ${cluster.adminToken}`, "Almanac-Actor": "%3Cb%3EAnn" };
    await fetch(`${cluster.url}${table}/rows/web-1`, { method: "PATCH", headers, body: '{"tier":"iron"}' });
    await visit(`#/tenants/acme/${name}/history`, writeToken);
    await page.getByLabel("Key of a row").fill("web-1");
    await press("Enter");
    await see("The history has nothing earlier.");
    const text = await page.getByRole("dialog").innerText();
    assert.match(text, /saved.*tier: iron.*<b>Ann, with admin/s);
    assert.doesNotMatch(text, /tin|lead/);
    await button("Close").click();
    await tab("Edits");
    await page.getByRole("row", { name: /web-1.*<b>Ann, with admin/ }).waitFor();
  });

  it("lists each of a row's changes once, however many versions lie between them", async () => {
    await cluster.call("POST", `${table}/replace`, HOSTS);
    for (let version = 2; version <= 270; version++)
      await colleagueSets([10, 100, 265].includes(version) ? "web-1" : "web-2", { tier: `${version}` });
    await visit(`#/tenants/acme/${name}/history`, writeToken);
    await page.getByLabel("Key of a row").fill("web-1");
    await press("Enter");
    await see("The history has nothing earlier.");
    assert.deepEqual(await page.locator("dialog tbody td:first-child").allInnerTexts(), ["265", "100", "10", "1"]);
    await button("Close").click();
  });

  it("lists a dropped table, and leads to the history that restores it", async () => {
    await cluster.call("POST", `${table}/replace`, HOSTS);
    await cluster.call("DELETE", table);
    await visit("#/tenants/acme", writeToken);
    await page.getByText("Dropped tables").click();
    await tab(`${name} See its history`);
    await button("Restore version 1").waitFor();
  });
}
