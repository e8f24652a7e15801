// An export that comes back changes what its user changed, and nothing else.

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  button,
  cluster,
  colleagueSets,
  download,
  dropFile,
  HOSTS,
  name,
  openTable,
  page,
  see,
  storedRows,
  table,
} from "./browser.js";

export function returnedExports() {
  it("saves only the changed cell of a spreadsheet's export", async () => {
    await openTable("id,name,phone\n1,Ann,+44 20 7946 0001\n@bob,Bob,-\n3,Cy,=1+1\n");
    await button("Export").click();
    const { fileName, text } = await download();
    await dropFile(fileName, text.replace("Ann", "Anna"));
    await page.getByRole("button", { name: /^(Save as edits of|Replace) / }).click();
    await see("Rows against version 1: 0 added, 1 changed, 0 removed.");
    assert.deepEqual(await storedRows(), ["1,Anna,+44 20 7946 0001", "3,Cy,=1+1", "@bob,Bob,-"]);
  });

  it("ends no edit for a file that only has an export's name", async () => {
    await openTable();
    await colleagueSets("web-3", { tier: "fixed" });
    await dropFile(`${name}.v2.csv`, HOSTS.replaceAll("core", "edge"));
    await button(`Replace ${name}`).click();
    await see("Uploaded 3 rows");
    assert.deepEqual(await storedRows(), ["web-1,edge,gold", "web-2,edge,silver", "web-3,search,fixed"]);
  });

  it("asks what a file is before it takes it for an export in which an edit was changed", async () => {
    await openTable();
    await colleagueSets("web-3", { tier: "fixed" });
    const commit = page.getByRole("button", { name: /^(Save as edits of|Replace) / });
    await dropFile(`${name}.v2.csv`, HOSTS);
    await commit.or(button("No, keep the edits")).waitFor();
    assert.equal(await commit.count(), 0);
    await button("No, keep the edits").click();
    await commit.click();
    await see("Uploaded 3 rows");
    assert.equal((await storedRows())[2], "web-3,search,fixed");

    await dropFile(`${name}.v2.csv`, HOSTS.replace("bronze", "mine"));
    await button("Yes, save my changes as edits").click();
    await commit.click();
    await see("Saved the changes as version 4");
    assert.equal((await storedRows())[2], "web-3,search,mine");
  });

  it("asks too if a later write has repeated the edit", async () => {
    await openTable();
    await colleagueSets("web-3", { tier: "fixed" });
    await colleagueSets("web-3", { team: "later", tier: "fixed" });
    const commit = page.getByRole("button", { name: /^(Save as edits of|Replace) / });
    await dropFile(`${name}.v2.csv`, HOSTS);
    await commit.or(button("No, keep the edits")).waitFor();
    assert.equal(await commit.count(), 0);
  });

  it("keeps earlier and later edits when it saves an export that repeats the earlier ones", async () => {
    await openTable();
    await colleagueSets("web-3", { tier: "fixed" });
    await colleagueSets("web-2", { tier: "later" });
    await dropFile(`${name}.v2.csv`, HOSTS.replace("bronze", "fixed").replace("gold", "mine"));
    await button("Yes, save my changes as edits").click();
    await button(`Save as edits of ${name}`).click();
    await see("Saved the changes as version 4");
    assert.deepEqual(await storedRows(), ["web-1,core,mine", "web-2,core,later", "web-3,search,fixed"]);
  });

  it("names the cell that a later upload changed too", async () => {
    await openTable();
    await cluster.call("POST", `${table}/replace`, HOSTS.replace("gold", "theirs"));
    await dropFile(`${name}.v1.csv`, HOSTS.replace("gold", "mine"));
    await page.getByRole("row", { name: /both changed it web-1 core theirs mine/ }).waitFor();
  });

  it("keeps the base of an export that it can't read at once, or that is mostly changed", async () => {
    await openTable();
    await cluster.call("POST", `${table}/merge`, "host,team,tier\nweb-4,merged,tin\n");
    await dropFile(`${name}.v1.csv`, HOSTS.replaceAll("core", "edge"));
    await button("Upload without a base").click();
    await page.getByRole("row", { name: /removed web-4/ }).waitFor();

    await dropFile(`${name}.v1.csv`, Buffer.from(HOSTS.replace("gold", "göld"), "latin1"));
    await button("Upload without a base").waitFor();
    assert.equal(await page.getByLabel("Base version").inputValue(), "1");
  });

  it("warns that a cell which is put back stays as it was saved, and blames nobody for the user's own change", async () => {
    await openTable();
    await dropFile(`${name}.v1.csv`, HOSTS.replace("gold", "typo"));
    await button(`Save as edits of ${name}`).click();
    await see("Saved the changes as version 2");
    await dropFile(`${name}.v1.csv`, HOSTS.replace("bronze", "tin"));
    await button("Yes, save my changes as edits").click();
    await see("To change a cell back, export the table again.");
    await dropFile(`${name}.v1.csv`, HOSTS.replace("gold", "corrected"));
    await button("Yes, save my changes as edits").click();
    await see("1 row that you changed has also changed in the table");
  });
}
