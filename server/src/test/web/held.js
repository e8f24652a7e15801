// Undo, Keep and Clear do to a row's edits what they say, and to no others.

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  button,
  cell,
  cluster,
  colleagueSets,
  EDITS,
  HOSTS,
  holdBack,
  justBefore,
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
  UNAVAILABLE,
  untilAllIsSent,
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

  /** @param {string} difference that the page must name first */
  async function undoAnyway(difference) {
    await see(difference);
    await button("Change it back with a new edit").click();
  }

  /**
   * @param {string} text that the cell shows
   * @param {number} version which the edit makes
   */
  async function editAndUndo(text, version, isExact = true) {
    await typeInto(text, "slip");
    await press("Enter");
    await see(`Saved as version ${version}`);
    await press("Control+z");
    if (!isExact) await undoAnyway("is saved as a new edit");
    await see(`Saved as version ${version + 1}`);
  }

  /**
   * @param {string} key
   * @param {number} version which the deletion makes
   */
  async function deleteAndUndo(key, version, isExact = true) {
    await button(`Delete ${key}`).click();
    await button("Delete").click();
    await see(`Deleted in version ${version}`);
    await press("Control+z");
    if (!isExact) await undoAnyway("is saved as a new edit");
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
      if (cells) await undoAnyway("is saved as a new edit");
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
    await justBefore(EDITS, () => colleagueSets("web-1", { team: "theirs" }));
    await press("Control+z");
    await undoAnyway("is saved as a new edit");
    await see("Saved as version 4");
    assert.equal((await storedRows())[0], "web-1,theirs,gold");
  });

  for (const slip of ["an edit", "a deletion"]) {
    it(`brings a row's deadline back once ${slip} is undone`, async () => {
      await openTable();
      await cluster.call("PUT", `${table}/rows/web-1?expires_in=3600`, { team: "trial", tier: "gold" });
      const deadline = async () => Date.parse((await cluster.call("GET", `${table}/edits`)).edits[0].expires);
      const before = await deadline();
      await cell("trial").waitFor();
      await (slip === "an edit" ? editAndUndo("gold", 3) : deleteAndUndo("web-1", 3));
      assert.equal((await storedRows())[0], "web-1,trial,gold");
      assert.ok(Math.abs((await deadline()) - before) < 60_000);
    });
  }

  it("undoes the deletion of an added row, though a later column must not be empty", async () => {
    await cluster.call("POST", `${table}/replace`, HOSTS);
    await cluster.call("PUT", `${table}/rows/web-4`, { team: "new", tier: "tin" });
    await cluster.call("POST", `${table}/columns`, { add: ["owner"] });
    await cluster.call("PATCH", table, { rules: { owner: { required: true } } });
    await visit(`#/tenants/acme/${name}`, writeToken);
    await deleteAndUndo("web-4", 4, false);
    assert.equal((await storedRows())[3], "web-4,new,tin,");
  });

  it("holds nothing of a row once adding it is undone", async () => {
    await openTable();
    await button("Add row").click();
    await press(..."added", "Tab", ..."fresh", "Enter");
    await see("Added in version 2");
    await press("Control+z");
    await see("Taken out again in version 3");
    assert.equal((await storedRows()).length, 3);
    assert.deepEqual(await heldCells(), []);
  });

  async function undoBesideClash() {
    await openTable();
    await colleagueSets("web-1", { team: "fixed" });
    await cluster.call("POST", `${table}/replace`, HOSTS.replace("web-1,core", "web-1,edge"));
    await page.locator("td.clash").waitFor();
    await typeInto("gold", "slip");
    await press("Enter");
    await see("Saved as version 4");
    await press("Control+z");
  }

  for (const [answer, row] of [
    ["Change it back with a new edit", "web-1,fixed,gold"],
    ["Cancel", "web-1,fixed,slip"],
  ]) {
    it(`keeps the clash of the row's other edit when an undo gets “${answer}”`, async () => {
      await undoBesideClash();
      await button(answer).click();
      await untilAllIsSent();
      assert.equal((await storedRows())[0], row);
      assert.equal((await cluster.call("GET", `${table}/edits?clashes=true`)).edits.length, 1);
    });
  }

  /** @param {string} slip the cell's text */
  async function undoBesideAgreement(slip) {
    await openTable();
    await colleagueSets("web-1", { team: "fixed" });
    await cluster.call("POST", `${table}/replace`, HOSTS.replace("web-1,core", "web-1,fixed"));
    await cell("fixed").waitFor();
    await typeInto(slip, "slip");
    await press("Enter");
    await see("Saved as version 4");
    await press("Control+z");
  }

  it("lets the row's other edit settle, though a slip beside it was changed back", async () => {
    await undoBesideAgreement("gold");
    await button("Change it back with a new edit").click();
    await see("Saved as version 5");
    await cluster.call("POST", `${table}/replace`, HOSTS.replace("web-1,core", "web-1,moved"));
    assert.equal((await storedRows())[0], "web-1,moved,gold");
  });

  it("asks before an undo forgets that a file has agreed with the cell's earlier edit", async () => {
    await undoBesideAgreement("fixed");
    await undoAnyway("A file has agreed with the row's edits");
    await see("Saved as version 5");
  });

  it("asks before the undo of a deletion forgets the row's clash", async () => {
    await openTable();
    await colleagueSets("web-1", { team: "fixed" });
    await cluster.call("POST", `${table}/replace`, HOSTS.replace("web-1,core", "web-1,edge"));
    await page.locator("td.clash").waitFor();
    await button("Delete web-1").click();
    await button("Delete").click();
    await see("Deleted in version 4");
    await press("Control+z");
    await undoAnyway("clashed with the last file");
    await see("Added in version 5");
    assert.deepEqual(await heldCells(), ["web-1:team"]);
  });

  it("holds no cell that was only slipped on, beside a clash", { todo: "page-undo-not-exact" }, async () => {
    await undoBesideClash();
    const offer = button("Change it back with a new edit");
    await page.getByText("Saved as version 5").first().or(offer).waitFor();
    if (await offer.isVisible()) await offer.click();
    await see("Saved as version 5");
    assert.deepEqual(await heldCells(), ["web-1:team"]);
  });

  it("asks before an undo puts an earlier edit over a file that has come since", async () => {
    await openTable();
    await colleagueSets("web-1", { team: "fixed" });
    await cell("fixed").waitFor();
    await typeInto("fixed", "slip");
    await press("Enter");
    await see("Saved as version 3");
    await cluster.call("POST", `${table}/replace`, HOSTS.replace("web-1,core", "web-1,edge"));
    await press("Control+z");
    await undoAnyway("A file has come since");
    await see("Saved as version 5");
  });

  for (const remover of ["colleague", "file"]) {
    it(`takes out the row that a ${remover} had removed, once adding it back is undone`, async () => {
      await openTable();
      await typeInto("gold", "slip");
      await (remover === "file"
        ? cluster.call("POST", `${table}/replace`, HOSTS.replace("web-1,core,gold\n", ""))
        : cluster.call("DELETE", `${table}/rows/web-1`));
      const before = [await storedRows(), await heldCells()];
      await press("Enter");
      await button("Add it back").click();
      await see("Saved as version 3");
      await button("Undo").click();
      await see("Saved as version 4");
      assert.deepEqual([await storedRows(), await heldCells()], before);
    });
  }

  it("asks before an undo holds the old value, since no builder said what was held", async () => {
    await openTable();
    await page.route(/\/edits\/lookup$/, (route) => route.fulfill(UNAVAILABLE));
    await editAndUndo("gold", 2, false);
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

  /** Uploads a file that clashes, keeps the edit, and uploads the file again so that it wins every clash. */
  async function keepAgainst(/** @type {string} */ file) {
    assert.equal((await cluster.call("POST", `${table}/replace?allow_schema_change=true`, file)).clashes, 1);
    await visit(`#/tenants/acme/${name}/clashes`, writeToken);
    await page.getByRole("button", { name: "Keep" }).waitFor();
    const listed = await page.locator("main td").allTextContents();
    await page.getByRole("button", { name: "Keep" }).click();
    await see("Kept the edits");
    await cluster.call("POST", `${table}/replace?on_clash=file`, file);
    return listed;
  }

  for (const method of ["PUT", "PATCH"]) {
    for (const [columns, file, row] of [
      ["the same columns", "host,team\nweb-1,core\n", "web-2,fixed"],
      ["another column", "host,team,tier\nweb-1,core,gold\n", "web-2,fixed,"],
    ]) {
      it(`keeps a ${method} as such against a file that lacks the row and has ${columns}`, async () => {
        await cluster.call("POST", `${table}/replace`, "host,team\nweb-1,core\nweb-2,core\n");
        await cluster.call(method, `${table}/rows/web-2`, { team: "fixed" });
        await keepAgainst(file);
        assert.equal((await storedRows())[1], row);
        assert.equal((await cluster.call("GET", `${table}/edits`)).edits[0].put, method === "PUT");
      });
    }
  }

  for (const [match, inFile, own, clashing] of [
    ["ignore_case", "mcbob", "McBob", "MCBOB"],
    ["cidr", "fd00::ab", "FD00::AB", "fd00:0::ab"],
  ]) {
    const putOverFile = async () => {
      await cluster.call("POST", `${table}/replace?match=${match}`, `id,team\n${inFile},core\n`);
      await cluster.call("PUT", `${table}/rows/${own}`, { id: own, team: "fixed" });
    };

    it(`shows and keeps the spelling ${own} that a put holds`, async () => {
      await putOverFile();
      const listed = await keepAgainst(`id,team\n${clashing},core\n`);
      assert.deepEqual(await storedRows(), [`${own},fixed`]);
      assert.deepEqual(listed.slice(2, 5), ["id", own, clashing]);
    });

    for (const slip of ["an edit", "a deletion"]) {
      it(`still holds the put of ${own} from before a column was added, once ${slip} is undone`, async () => {
        await putOverFile();
        await cluster.call("POST", `${table}/replace?allow_schema_change=true`, `id,team,tier\n${inFile},core,gold\n`);
        await visit(`#/tenants/acme/${name}`, writeToken);
        await (slip === "an edit" ? editAndUndo("gold", 4, false) : deleteAndUndo(own, 4, false));
        assert.deepEqual(await storedRows(), [`${own},fixed,gold`]);
        assert.equal((await cluster.call("GET", `${table}/edits`)).edits[0].put, true);
      });
    }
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

  for (const list of ["rows", "edits"]) {
    it(`takes no empty page of ${list} for the end of the list`, async () => {
      await cluster.call("POST", `${table}/replace`, HOSTS);
      await colleagueSets("web-1", { tier: "fixed" });
      await page.route(new RegExp(`/${name}/${list}\\?`), async (route) => {
        const url = route.request().url();
        const json = await (await route.fetch({ url: url.replace("cursor=more&", "") })).json();
        await route.fulfill({ json: url.includes("cursor=") ? json : { ...json, [list]: [], next_cursor: "more" } });
      });
      await visit(`#/tenants/acme/${name}/${list}`, writeToken);
      await see("fixed");
    });
  }

  it("marks a row that is added to a full page of a large table", async () => {
    await openTable(numberedRows(1200));
    await button("Add row").click();
    await press(..."added", "Tab", ..."fresh", "Enter");
    await page.locator("td.edited", { hasText: "fresh" }).waitFor();
  });

  /** @type {Record<string, (keep: import("playwright-core").Locator) => Promise<unknown>>} */
  const twice = {
    "a double click": (keep) => keep.dblclick(),
    "Enter, pressed twice": (keep) => keep.focus().then(() => press("Enter", "Enter")),
  };
  for (const [slip, make] of Object.entries(twice)) {
    it(`keeps an edit once for ${slip}`, async () => {
      await cluster.call("POST", `${table}/replace`, HOSTS);
      await colleagueSets("web-1", { tier: "fixed" });
      await cluster.call("POST", `${table}/replace`, HOSTS.replace("gold", "tin"));
      await visit(`#/tenants/acme/${name}/clashes`, writeToken);
      const release = await holdBack(/\/edits$/, "POST");
      await make(button("Keep web-1"));
      release();
      await see("No clashes");
      await untilAllIsSent();
      assert.deepEqual(await page.locator(".toast").allInnerTexts(), ["Kept the edits of web-1"]);
    });
  }
}
