// What the history shows, and what going back costs.

import assert from "node:assert/strict";
import { it } from "node:test";
import { button, cluster, colleagueSets, HOSTS, openTable, page, see, tab, table } from "./browser.js";

export function history() {
  const line = (/** @type {string} */ text) => page.getByRole("dialog").getByRole("row", { name: text }).waitFor();

  it("shows the cell that an edit changed with its old value, and the rows that an upload changed", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "fixed" });
    await cluster.call("DELETE", `${table}/rows/web-2`);
    await cluster.call("POST", `${table}/replace`, `${HOSTS.replace("bronze", "tin")}web-4,new,gold\n`);
    await tab("History");
    await button("Inspect version 2").click();
    await line("changed web-1 core gold fixed");
    assert.deepEqual(await page.locator("dialog :is(del, ins)").allTextContents(), ["gold", "fixed"]);
    await button("Close").click();
    await button("Inspect version 3").click();
    await line("removed web-2 core silver");
    await button("Close").click();
    await button("Inspect version 4").click();
    await see("The table against the version before: 1 added, 1 changed, 0 removed.");
    await line("changed web-3 search bronze tin");
    await line("added web-4 new gold");
  });

  it("shows a change at the end of a long cell", async () => {
    const start = "https://example.com/a/long/path/".repeat(12);
    await openTable(`key,short,long\na,${start.slice(0, 75)}old,${start}old\n`);
    await colleagueSets("a", { short: `${start.slice(0, 75)}new`, long: `${start}new` });
    await tab("History");
    await button("Inspect version 2").click();
    await line("changed a");
    const values = await page.locator("dialog :is(del, ins)").allTextContents();
    assert.deepEqual(
      values.map((value) => value.slice(-3)),
      ["old", "new", "old", "new"],
    );
    const cutCells = await page
      .locator("dialog td")
      .evaluateAll((cells) => cells.filter((cell) => cell.scrollWidth > cell.clientWidth).length);
    assert.equal(cutCells, 0);
  });

  it("takes no row of a large table for added or removed because it has moved", async () => {
    const rows = Array.from({ length: 12_000 }, (_, index) => `k${index},v\n`);
    await openTable(`key,value\n${rows.join("")}`);
    await cluster.call(
      "POST",
      `${table}/replace`,
      `key,value\n${rows.reverse().join("").replaceAll("0,v", "0,w")}new,v\n`,
    );
    await tab("History");
    await button("Inspect version 2").click();
    await see("The first 10,000 rows against the version before");
    const labels = await page.locator("dialog .sheet .badge").allTextContents();
    assert.ok(labels.length > 0 && labels.filter((label) => label !== "changed").length <= 1, `${labels}`);
  });

  it("says which versions a restore will expire, and is right", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "fixed" });
    for (const tier of ["a", "b"]) await cluster.call("POST", `${table}/replace`, HOSTS.replace("silver", tier));
    await tab("History");
    await button("Restore version 3").click();
    await see("No version expires because of this.");
    await button("Restore").click();
    await button("Restore version 4").click();
    await see("Versions 1 to 2 will expire");
    await button("Restore").click();
    await see("as version 6");
    assert.equal((await cluster.call("GET", table)).oldest_version, 3);
  });
}
