// An export that comes back changes what its user changed, and nothing else.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { it } from "node:test";
import { gzipSync } from "node:zlib";
import {
  button,
  cluster,
  colleagueSets,
  download,
  dropFile,
  dropWholeFile,
  HOSTS,
  holdBack,
  name,
  openTable,
  page,
  see,
  storedRow,
  storedRows,
  table,
  UNAVAILABLE,
  visit,
  writeToken,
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
    await yes().click();
    await button("Keep the apostrophes").click();
    await commit().click();
    await see("Rows against version 1: 0 added, 1 changed, 0 removed.");
    assert.deepEqual(await storedRows(), ["1,Anna,+44 20 7946 0001", "3,Cy,=1+1", "@bob,Bob,-"]);
  });

  it("ends no edit for a file that only has an export's name", async () => {
    await openTable();
    await colleagueSets("web-3", { tier: "fixed" });
    await dropWholeFile(`${name}.v2.csv`, HOSTS.replaceAll("core", "edge"));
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
    await yes().click();
    await page.getByRole("row", { name: /both changed it web-1 core theirs mine/ }).waitFor();
  });

  it("keeps the base of an export that it can't read at once, or that is mostly changed", async () => {
    await openTable();
    await cluster.call("POST", `${table}/replace`, `${HOSTS}web-4,later,tin\n`);
    await dropFile(`${name}.v1.csv`, HOSTS.replaceAll("core", "edge"));
    await button("No, replace the table with it").click();
    await page.getByRole("row", { name: /removed web-4/ }).waitFor();

    await dropFile(`${name}.v1.csv`, Buffer.from(HOSTS.replace("gold", "göld"), "latin1"));
    await commit().waitFor({ state: "detached" });
    assert.match(await question(), /export of version 1\?/);
  });

  /** @param {string} text of the export of version 1 */
  async function dropChanged(text) {
    await dropFile(`${name}.v1.csv`, text);
    await yes().click();
  }

  for (const [answer, rows] of Object.entries({
    "Yes, change them back now": ["web-1,core,gold", "web-2,core,silver", "web-3,theirs,tin"],
    "No, keep what was saved": ["web-1,core,typo", "web-3,theirs,tin", "web-4,new,lead"],
  })) {
    it(`asks about what is changed back in an export's second round, and obeys “${answer}”`, async () => {
      await openTable();
      await cluster.call("POST", `${table}/replace?as_edits=true&base=1`, HOSTS.replace("search", "theirs"));
      await dropChanged(HOSTS.replace("gold", "typo").replace("web-2,core,silver", "web-4,new,lead"));
      await commit().click();
      await see("Saved the changes as version 3");
      await dropChanged(HOSTS.replace("bronze", "tin"));
      await see("Did you change 3 rows back?");
      await button(answer).click();
      await commit().click();
      await see("Saved the changes as version");
      assert.deepEqual(await storedRows(), rows);
    });
  }

  for (const [first, second] of [
    ["team", "tier"],
    ["2023", "2024"],
  ]) {
    it(`takes no other column's cell for one that was changed back, after ${first} and ${second} have swapped names`, async () => {
      const file = HOSTS.replace("team,tier", `${first},${second}`);
      await openTable(file);
      await cluster.call("POST", `${table}/columns`, { rename: { [first]: second, [second]: first } });
      await dropChanged(file.replace("gold", "other"));
      await commit().click();
      await see("Saved the changes as version 3");
      await dropChanged(file.replace("bronze", "tin"));
      await commit().click();
      await see("Saved the changes as version 4");
      const rows = await Promise.all(["web-1", "web-2", "web-3"].map(storedRow));
      assert.deepEqual(
        rows.map((row) => `${row[second]},${row[first]}`),
        ["core,other", "core,silver", "search,tin"],
      );
    });
  }

  it("takes no change of columns for another file", async () => {
    await openTable();
    await cluster.call("POST", `${table}/columns`, { add: ["owner"] });
    await dropFile(`${name}.v1.csv`, HOSTS);
    await see("The columns have been changed since, as version 2.");
  });

  it("shows an export's changes under today's names", { todo: "page-faults-left-of-0.4.0" }, async () => {
    await openTable();
    await cluster.call("POST", `${table}/columns`, { rename: { tier: "class" } });
    await dropChanged(HOSTS.replace("gold", "tin"));
    await commit().waitFor();
    assert.match(await page.locator(".stage thead").innerText(), /class/);
  });

  it("offers no Cancel while it changes rows back, which nothing can stop", async () => {
    await openTable();
    await dropChanged(HOSTS.replace("gold", "typo"));
    await commit().click();
    await see("Saved the changes as version 2");
    await dropChanged(HOSTS.replace("bronze", "tin"));
    await see("Did you change 1 row back?");
    const release = await holdBack(/\/edits$/, "POST");
    await button("Yes, change them back now").click();
    await see("Changing rows back");
    const offers = await button("Cancel").count();
    release();
    await commit().waitFor();
    assert.equal(offers, 0);
    assert.equal((await storedRows())[0], "web-1,core,gold");
  });

  for (const [access, changes, hasRule] of /** @type {const} */ ([
    ["edit", 1, true],
    ["edit", 12, false],
    ["write", 12, false],
    ["write", 12, true],
  ])) {
    it(`saves a second round of ${changes} changes with ${access} access${hasRule ? ", beside a broken rule" : ""}`, async () => {
      await secondRound(access, changes, hasRule);
      await see("Did you change 1 row back?");
      await button("No, keep what was saved").click();
      await commit().click();
      await see("Saved the changes as version 3");
    });
  }

  it("changes back just one cell of a large first round, whatever the spelling of its keys", async () => {
    const rows = (/** @type {string} */ cells) =>
      Array.from({ length: 1100 }, (_, at) => `Web-${at},${cells}\n`).join("");
    await cluster.call("POST", `${table}/replace?match=ignore_case`, `host,team,tier\n${rows("core,gold")}`);
    await visit(`#/tenants/acme/${name}`, writeToken);
    await page.getByRole("heading", { name, exact: true }).waitFor();
    const first = `host,team,tier\n${rows("edge,tin")}`;
    await dropChanged(first);
    await commit().click();
    await see("Saved the changes as version 2");
    await dropChanged(first.replace("Web-7,edge", "Web-7,core"));
    await see("Did you change 1 row back?");
    await button("Yes, change them back now").click();
    await commit().click();
    await see("Saved the changes as version 4");
    const { rows: found } = await cluster.call("GET", `${table}/rows?where=team:core`);
    assert.deepEqual(found, [{ host: "Web-7", team: "core", tier: "tin" }]);
  });

  /**
   * The first round's one change is taken back.
   * @param {string} access
   * @param {number} added how many rows
   * @param {boolean} hasRule that an untouched row breaks
   */
  async function secondRound(access, added, hasRule) {
    await openTable(HOSTS, (await cluster.call("POST", "/v1/tenants/acme/tokens", { access })).token);
    if (hasRule) await cluster.call("PATCH", table, { rules: { team: { max_length: 4 } } });
    await dropChanged(HOSTS.replace("gold", "typo"));
    await commit().click();
    await see("Saved the changes as version 2");
    await dropChanged(HOSTS + Array.from({ length: added }, (_, at) => `new-${at},core,tin\n`).join(""));
  }

  it("saves an export that removes more rows than the table allows, once its user has said that it is whole", async () => {
    await openTable();
    await cluster.call("PATCH", table, { max_removed_percent: 10 });
    await dropChanged(HOSTS.replace("web-2,core,silver\n", ""));
    await button("The file is whole").click();
    await commit().click();
    await see("0 added, 0 changed, 1 removed.");
  });

  it("saves no edit of a cell with its own apostrophe when it removes the export's", async () => {
    await openTable("id,note\n1,run with '-f' set\n2,+44 20\n");
    await dropChanged((await exported()).text.replace("+44 20", "+44 30"));
    await button("Remove the apostrophes").click();
    await commit().click();
    await see("0 added, 1 changed, 0 removed.");
    assert.deepEqual(await storedRows(), ["1,run with '-f' set", "2,+44 30"]);
  });

  it("blames nobody for a conflict with the user's own first round", async () => {
    await openTable();
    await dropChanged(HOSTS.replace("gold", "typo"));
    await commit().click();
    await see("Saved the changes as version 2");
    await dropChanged(HOSTS.replace("gold", "corrected"));
    await see("1 row that you changed has also changed in the table");
  });

  it("advises a new export once the old one's version has left the history", async () => {
    await openTable();
    for (const tier of ["a", "b", "c", "d", "e"])
      await cluster.call("POST", `${table}/replace`, HOSTS.replace("silver", tier));
    await dropChanged(HOSTS.replace("gold", "mine"));
    await see("Export the table again, and make your changes in the new file.");
    assert.equal(await button("Try again").count(), 0);
    await button("Export again").click();
    await button("Download").waitFor();
  });

  it("saves a renamed export of an unchanged table as edits, which outlast the next file", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "fixed" });
    await see("fixed");
    await dropFile("mine.csv", (await exported()).text.replace("fixed", "better").replace("bronze", "mine"));
    await question();
    await page.getByLabel("It was exported at").selectOption("2");
    await yes().click();
    await commit().click();
    await see("Saved the changes as version 3");
    await cluster.call("POST", `${table}/replace`, HOSTS);
    assert.deepEqual(await storedRows(), ["web-1,core,better", "web-2,core,silver", "web-3,search,mine"]);
  });

  it("sends no file before its user has said what it is, whatever other option they set", async () => {
    await openTable();
    await cluster.call("POST", `${table}/replace`, HOSTS.replace("gold", "theirs"));
    await dropFile("mine.csv", HOSTS.replace("bronze", "mine"));
    await question();
    await page.getByText("File options").click();
    await page.getByLabel("Expected rows").fill("3");
    await page.keyboard.press("Enter");
    await question();
    assert.equal(await button("Upload without a preview").count(), 0);
  });

  it("asks what a file is if its table couldn't be read when it was chosen", async () => {
    await cluster.call("POST", `${table}/replace`, HOSTS);
    await visit("#/", writeToken);
    await button("New table").waitFor();
    await dropFile(`${name}.csv`, HOSTS);
    await page.route(new RegExp(`/${name}$`), (route) => route.fulfill(UNAVAILABLE), { times: 1 });
    await button("Continue").click();
    await question();
  });

  it("leaves the table's settings for clashes in force for a file that is no export", async () => {
    await cluster.call("POST", `${table}/replace`, HOSTS);
    await cluster.call("PATCH", table, { on_clash: "file" });
    await openTable();
    await colleagueSets("web-1", { tier: "fixed" });
    await dropWholeFile(`${name}.v1.csv`, HOSTS.replace("gold", "tin"));
    await see("The file's value will be taken.");
  });

  for (const [how, file] of [
    ["replace", HOSTS.replace("gold", "theirs")],
    ["merge", "host,team,tier\nweb-1,core,theirs\n"],
  ]) {
    it(`asks about a renamed export, and so keeps a colleague's ${how}`, async () => {
      await openTable();
      const { text } = await exported();
      await cluster.call("POST", `${table}/${how}`, file);
      await see("theirs");
      await dropFile("mine.csv", text.replace("bronze", "mine"));
      await see("has been uploaded since");
      await page.getByLabel("It was exported at").selectOption("1");
      await yes().click();
      await commit().click();
      await see("Saved the changes as version 3");
      assert.deepEqual(await storedRows(), ["web-1,core,theirs", "web-2,core,silver", "web-3,search,mine"]);
    });

    it(`says that a file from elsewhere takes back a colleague's ${how}`, async () => {
      await openTable();
      await cluster.call("PATCH", table, { merge_hours: 0 });
      await cluster.call("POST", `${table}/${how}`, file);
      await see("theirs");
      await dropWholeFile("mine.csv", HOSTS.replace("bronze", "mine"));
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

  it("keeps a colleague's upload that comes after a renamed export's preview", async () => {
    await openTable();
    await dropFile("mine.csv", (await exported()).text.replace("bronze", "mine"));
    await question();
    await yes().click();
    await commit().waitFor();
    await cluster.call("POST", `${table}/replace`, HOSTS.replace("gold", "theirs"));
    await commit().click();
    await button("Upload anyway").click();
    await page.locator("h2.done").waitFor();
    assert.equal((await storedRows())[0], "web-1,core,theirs");
  });

  it("doesn't take a colleague's export for the one that this browser made", async () => {
    await openTable();
    await cluster.call("POST", `${table}/replace`, HOSTS.replace("gold", "theirs"));
    await see("theirs");
    await exported();
    await colleagueSets("web-2", { tier: "later" });
    await see("later");
    await dropFile("mine.csv", HOSTS.replace("bronze", "mine"));
    await question();
    assert.equal(await page.getByLabel("It was exported at").inputValue(), "");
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
    zipped: (_, text) => dropFile("phones.csv.gz", gzipSync(text)),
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
      await yes().click();
      await button("Remove the apostrophes").click();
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

  it("removes only the apostrophes that the export added", async () => {
    await openTable(`id,note\n'=a,say '-' twice\n=a,"5'-0"" x,'@y"\nb,'''+1\nc,é'＝ ＠d\n`);
    const rows = await storedRows();
    await dropWholeFile("back.csv", (await exported()).text);
    await button("Remove the apostrophes").click();
    await commit().click();
    await see("Uploaded 4 rows");
    assert.deepEqual(await storedRows(), rows);
  });

  it("finds an apostrophe at the end of a large file for a new table", async () => {
    await visit(`#/tenants/acme/${name}/upload`, writeToken);
    const path = join(cluster.dir, "late.csv");
    const rows = Array.from({ length: 340 }, (_, index) => `k${index},${"v".repeat(100_000)}\n`);
    writeFileSync(path, `id,phone\n${rows.join("")}'@last,'+44 20\n`);
    await button("Choose a file").waitFor();
    await page.locator("input[type=file]").setInputFiles(path);
    await button("Remove the apostrophes")
      .or(button(`Create ${name}`))
      .click();
    await button(`Create ${name}`).click();
    await see("Uploaded 341 rows");
    assert.deepEqual(await storedRow("@last"), { id: "@last", phone: "+44 20" });
  });

  it("counts only what a second round changes, in its preview and before its undo", async () => {
    await openTable();
    await dropChanged(HOSTS.replace("gold", "first"));
    await commit().click();
    await see("Saved the changes as version 2");
    await dropChanged(HOSTS.replace("gold", "first").replace("silver", "second"));
    await commit().waitFor();
    assert.match(await page.locator(".tiles").innerText(), /0\s+added\s+1\s+changed/);
    assert.equal(await page.getByRole("row", { name: "web-1" }).count(), 0);
    await commit().click();
    await see("The table's rows: 0 added, 1 changed, 0 removed.");
    await button("Undo this upload").click();
    await see("are taken back: 0 added, 1 changed, 0 removed.");
  });

  it("says that a zipped file is cut, and nothing of apostrophes", async () => {
    await openTable();
    await dropWholeFile("cut.csv.gz", gzipSync(HOSTS).subarray(0, -12));
    await button("Try again").or(button("Upload it as it is")).waitFor();
    assert.match(await page.locator(".stage").innerText(), /the gzip data stops before its end/);
  });

  it("gives no notice of a question that is in sight", async () => {
    await openTable();
    await dropFile("hosts.csv", HOSTS);
    await question();
    assert.deepEqual(await page.locator(".toast").allInnerTexts(), []);
  });

  it("says so if it can't search a zipped file for apostrophes", async () => {
    await openTable();
    await dropWholeFile("two.csv.gz", Buffer.concat([gzipSync(HOSTS), gzipSync("web-4,core,'-\n")]));
    await button("Upload it as it is").or(button("Keep the apostrophes")).click();
    await see("4 in the file");
  });
}
