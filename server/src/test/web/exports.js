// An export that comes back changes what its user changed, and nothing else.

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  button,
  cluster,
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
    await see("To change a cell back, export the table again.");
    await dropFile(`${name}.v1.csv`, HOSTS.replace("gold", "corrected"));
    await see("1 row that you changed has also changed in the table");
  });
}
