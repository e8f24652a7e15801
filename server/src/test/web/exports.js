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

const PHONES = "id,name,phone\n1,Ann,+44 20 7946 0001\n@bob,Bob,-\n3,Cy,=1+1\n";

export function returnedExports() {
  const commit = () => page.getByRole("button", { name: new RegExp(`^(Save as edits of|Replace) ${name}$`) });
  const yes = () => button("Yes, save my changes as edits");

  async function exported() {
    await button("Export").click();
    return download();
  }

  /** Fails if the page offers to commit the file without having asked what it is. */
  async function question() {
    await commit().or(yes()).or(page.getByText("can't be read")).waitFor();
    assert.equal(await yes().count(), 1);
    return page.locator(".stage").innerText();
  }

  const forgetExports = () => page.evaluate(() => localStorage.removeItem("almanac.exports"));

  it("saves only the changed cell of a spreadsheet's export", async () => {
    await openTable(PHONES);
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
    await dropFile(`${name}.v2.csv`, HOSTS);
    await question();
    await button("No, replace the table with it").click();
    await commit().click();
    await see("Uploaded 3 rows");
    assert.equal((await storedRows())[2], "web-3,search,fixed");

    await dropFile(`${name}.v2.csv`, HOSTS.replace("bronze", "mine"));
    await button("Yes, save my changes as edits").click();
    await commit().click();
    await see("Saved the changes as version 4");
    assert.equal((await storedRows())[2], "web-3,search,mine");
  });

  it("asks too if a later write has repeated the edit", async () => {
    await openTable();
    await colleagueSets("web-3", { tier: "fixed" });
    await colleagueSets("web-3", { team: "later", tier: "fixed" });
    await dropFile(`${name}.v2.csv`, HOSTS);
    await question();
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
    await button("No, replace the table with it").click();
    await page.getByRole("row", { name: /removed web-4/ }).waitFor();

    await dropFile(`${name}.v1.csv`, Buffer.from(HOSTS.replace("gold", "göld"), "latin1"));
    await commit().waitFor({ state: "detached" });
    assert.match(await question(), /export of version 1\?/);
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

  for (const [how, file] of [
    ["replace", HOSTS.replace("gold", "theirs")],
    ["merge", "host,team,tier\nweb-1,core,theirs\n"],
  ]) {
    it(`asks about a renamed export, and so keeps a colleague's ${how}`, async () => {
      await openTable();
      const { text } = await exported();
      await cluster.call("POST", `${table}/${how}`, file);
      await dropFile("mine.csv", text.replace("bronze", "mine"));
      assert.match(await question(), /has been uploaded since/);
      await yes().click();
      await commit().click();
      await see("Saved the changes as version 3");
      assert.deepEqual(await storedRows(), ["web-1,core,theirs", "web-2,core,silver", "web-3,search,mine"]);
    });

    it(`says that a file from elsewhere takes back a colleague's ${how}`, async () => {
      await openTable();
      await cluster.call("POST", `${table}/${how}`, file);
      await dropFile("mine.csv", HOSTS.replace("bronze", "mine"));
      await commit().waitFor();
      assert.match(await page.locator(".stage").innerText(), /takes back what the upload of version 2 changed/);
      await button("It is an export that I changed").click();
      await page.getByLabel("It was exported at").selectOption("1");
      await yes().click();
      await commit().click();
      await see("Saved the changes as version 3");
      assert.deepEqual(await storedRows(), ["web-1,core,theirs", "web-2,core,silver", "web-3,search,mine"]);
    });
  }

  it("asks about a renamed export if a colleague's upload comes after its preview", async () => {
    await openTable();
    await dropFile("mine.csv", (await exported()).text.replace("bronze", "mine"));
    await commit().waitFor();
    await cluster.call("POST", `${table}/replace`, HOSTS.replace("gold", "theirs"));
    await commit().click();
    await button("Upload anyway").click();
    await yes().or(page.locator("h2.done")).waitFor();
    assert.equal((await storedRows())[0], "web-1,core,theirs");
  });

  it("doesn't guess which of two exports a renamed file was", async () => {
    await openTable();
    const { text } = await exported();
    await cluster.call("POST", `${table}/replace`, HOSTS.replace("gold", "theirs"));
    await see("theirs");
    await exported();
    await dropFile("mine.csv", text.replace("bronze", "mine"));
    await question();
    assert.equal(await page.getByLabel("It was exported at").inputValue(), "");
  });

  /** @type {Record<string, (fileName: string, text: string) => Promise<unknown>>} */
  const returns = {
    renamed: (_, text) => dropFile("phones.csv", text),
    "renamed, in another browser": (_, text) => forgetExports().then(() => dropFile("phones.csv", text)),
    "under its own name": dropFile,
    "as Windows-1252": (fileName, text) => dropFile(fileName, Buffer.from(text.slice(1), "latin1")),
    "as UTF-16, in another browser": (_, text) =>
      forgetExports().then(() => dropFile("phones.txt", Buffer.from(text, "utf16le"))),
  };
  for (const [how, bringBack] of Object.entries(returns)) {
    it(`stores no apostrophe of a mostly changed export that comes back ${how}`, async () => {
      await openTable(PHONES);
      const { fileName, text } = await exported();
      await bringBack(fileName, text.replace("Ann", "Änn").replace("Bob", "Rob"));
      await question();
      if (how.endsWith("in another browser")) await page.getByLabel("It was exported at").selectOption("1");
      await yes().click();
      if (how === "as Windows-1252") await button("Read as Windows-1252").click();
      await commit().click();
      await see("0 added, 2 changed, 0 removed.");
      assert.deepEqual(await storedRows(), ["1,Änn,+44 20 7946 0001", "3,Cy,=1+1", "@bob,Rob,-"]);
    });
  }

  for (const answer of ["Yes, save my changes as edits", "No, replace the table with it"]) {
    it(`offers to take the apostrophes out of cells that were changed, after “${answer}”`, async () => {
      await openTable(PHONES);
      await dropFile("phones.csv", (await exported()).text.replace("0001", "0002").replace("Cy", "Zoë d'Or"));
      await question();
      await button(answer).click();
      await button("Remove the apostrophes").click();
      await commit().click();
      await page.locator("h2.done").waitFor();
      assert.deepEqual(await storedRows(), ["1,Ann,+44 20 7946 0002", "3,Zoë d'Or,=1+1", "@bob,Bob,-"]);
    });
  }
}
