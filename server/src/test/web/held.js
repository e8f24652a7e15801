// Undo, Keep and Clear do to a row's edits what they say, and to no others.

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
  storedRows,
  tab,
  table,
  typeInto,
  visit,
  writeToken,
} from "./browser.js";

export function held() {
  /** @returns {Promise<string[]>} */
  async function heldCells() {
    /** @type {{edits: {key: string, columns: string[]}[]}} */
    const { edits } = await cluster.call("GET", `${table}/edits`);
    return edits.map(({ key, columns }) => `${key}:${columns}`).sort();
  }

  /**
   * @param {string} text that the cell shows
   * @param {number} version which the edit makes
   */
  async function editAndUndo(text, version) {
    await typeInto(text, "slip");
    await press("Enter");
    await see(`Saved as version ${version}`);
    await press("Control+z");
    await see(`Saved as version ${version + 1}`);
  }

  /**
   * @param {string} key
   * @param {number} version which the deletion makes
   */
  async function deleteAndUndo(key, version) {
    await button(`Delete ${key}`).click();
    await button("Delete").click();
    await see(`Deleted in version ${version}`);
    await press("Control+z");
    await see(`Added in version ${version + 1}`);
  }

  it("holds just the cells that it held before, once an edit is undone", async () => {
    await openTable();
    await colleagueSets("web-2", { team: "fixed" });
    await colleagueSets("web-3", { tier: "bronze" });
    await cell("fixed").waitFor();
    await editAndUndo("gold", 4);
    await editAndUndo("silver", 6);
    await editAndUndo("bronze", 8);
    assert.deepEqual(await heldCells(), ["web-2:team", "web-3:tier"]);
    assert.deepEqual(await storedRows(), ["web-1,core,gold", "web-2,fixed,silver", "web-3,search,bronze"]);
  });

  it("holds just the cells that it held before, once a deletion is undone", async () => {
    await openTable();
    await colleagueSets("web-2", { team: "fixed" });
    await cluster.call("PUT", `${table}/rows/web-4`, { team: "new", tier: "tin" });
    await cell("tin").waitFor();
    const rows = await storedRows();
    await deleteAndUndo("web-1", 4);
    await deleteAndUndo("web-2", 6);
    await deleteAndUndo("web-4", 8);
    assert.deepEqual(await heldCells(), ["web-2:team", "web-4:team,tier"]);
    assert.deepEqual(await storedRows(), rows);
  });

  for (const [what, line, row, cells] of [
    ["keeps the row if a file has dropped it", "", "web-1,core,gold", "web-1:tier"],
    ["follows a file that has changed the cell", "web-1,core,tin\n", "web-1,core,tin", ""],
  ]) {
    it(`${what} before an edit is undone`, async () => {
      await openTable();
      await typeInto("gold", "slip");
      await press("Enter");
      await see("Saved as version 2");
      await cluster.call("POST", `${table}/replace`, HOSTS.replace("web-1,core,gold\n", line));
      await press("Control+z");
      await see("Saved as version 4");
      assert.equal((await storedRows())[0], row);
      assert.equal((await heldCells()).join(), cells);
    });
  }

  it("ends no colleague's edit of the row when it undoes its own", async () => {
    await openTable();
    await typeInto("gold", "slip");
    await press("Enter");
    await see("Saved as version 2");
    await page.route("**/edits", (route) => colleagueSets("web-1", { team: "theirs" }).then(() => route.continue()));
    await press("Control+z");
    await see("Saved as version 4");
    assert.equal((await storedRows())[0], "web-1,theirs,gold");
  });

  for (const [match, key] of [
    ["ignore_case", "McBob"],
    ["cidr", "10.1.2.3"],
  ]) {
    it(`keeps the spelling of the key ${key} with its edits`, async () => {
      await cluster.call("POST", `${table}/replace?match=${match}`, `id,team\n${key},core\n10.9.9.9,core\n`);
      await colleagueSets(key, { team: "fixed" });
      await cluster.call("POST", `${table}/replace`, "id,team\n10.9.9.9,core\n");
      await visit(`#/tenants/acme/${name}/clashes`, writeToken);
      await page.getByRole("button", { name: "Keep" }).click();
      await see("No clashes");
      assert.deepEqual(await storedRows(), [`${key},fixed`, "10.9.9.9,core"].sort());
    });
  }

  it("clears no edit that is saved while it clears all", async () => {
    await openTable();
    for (const key of ["web-1", "web-2", "web-3"]) await colleagueSets(key, { tier: "old" });
    await tab("Edits");
    await button("Clear all").click();
    const lateKeys = ["web-3", "web-1"];
    await page.route("**/edits", async (route) => {
      const key = lateKeys.pop();
      if (key) await colleagueSets(key, { tier: "late" });
      await route.continue();
    });
    await button("Clear them").click();
    await see(/Cleared \d/);
    assert.deepEqual(await storedRows(), ["web-1,core,late", "web-2,core,silver", "web-3,search,late"]);
    await see("Cleared 1 row");
  });

  it("clears nothing if the file whose value it promised has been replaced", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "fixed" });
    await tab("Edits");
    await button("Clear web-1").click();
    await see("It follows the last file again.");
    await cluster.call("POST", `${table}/replace`, HOSTS.replace("web-1,core,gold\n", ""));
    await button("Clear").click();
    await see("A file has been uploaded since");
    assert.equal((await storedRows())[0], "web-1,core,fixed");
  });

  it("shows an edit's column and both its values on a narrow screen", async (test) => {
    await openTable();
    await colleagueSets("web-1", { tier: "fixed" });
    const size = page.viewportSize();
    assert.ok(size);
    test.after(() => page.setViewportSize(size));
    await page.setViewportSize({ width: 400, height: 700 });
    await tab("Edits");
    await button("Clear web-1").waitFor();
    assert.deepEqual((await page.locator("main td:visible").allTextContents()).slice(2, 5), ["tier", "fixed", "gold"]);
  });

  it("marks a row that is added to a full page of a large table", async () => {
    await openTable(numberedRows(1200));
    await button("Add row").click();
    await press(..."added", "Tab", ..."fresh", "Enter");
    await page.locator("td.edited", { hasText: "fresh" }).waitFor();
  });
}
