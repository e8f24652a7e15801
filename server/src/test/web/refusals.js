// What the page says when something is refused or left out, and the way on that it offers.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { it } from "node:test";
import {
  button,
  cluster,
  colleagueSets,
  dropFile,
  dropWholeFile,
  HOSTS,
  justBefore,
  name,
  openTable,
  page,
  press,
  see,
  storedRows,
  tab,
  table,
  UNAVAILABLE,
  untilAllIsSent,
  visit,
  writeToken,
} from "./browser.js";

export function refusals() {
  const said = () => page.locator(".stage .note.bad").innerText();

  /** @param {string} content */
  async function dropForNewTable(content) {
    await visit(`#/tenants/acme/${name}/upload`, writeToken);
    await button("Choose a file").waitFor();
    await dropFile("list.csv", content);
  }

  it("names its own buttons and fields in place of the API's options, and leaves a user's text alone", async () => {
    await dropForNewTable("id,a\npass trim=true ok,1\npass trim=true ok,2\n");
    const text = await said();
    assert.match(text, /"pass trim=true ok".*choose “Keep the first of each key” or “Keep the last of each key”\./s);
    assert.doesNotMatch(text, /duplicates=|key=|Remove the spaces/);
  });

  it("calls a picture a picture", async () => {
    await openTable();
    await dropFile("chart.png", await page.screenshot({ clip: { x: 0, y: 0, width: 20, height: 20 } }));
    assert.match(await said(), /This is a picture/);
  });

  it("shows a new table's columns and the lines that were left out, and asks about comments at the ends of lines", async () => {
    await dropForNewTable("# Made nightly\nhost,team\nweb-1,core # since May\nweb-2,edge\n");
    await page.getByText("How the file is written").click();
    await page.getByLabel("Comments start with").fill("#");
    await button("Preview changes").click();
    await button("It starts a comment").click();
    await see("1 line was left out of the file: line 1 as comments.");
    await see("Its columns are host, team.");
    await button(`Create ${name}`).click();
    await see("Uploaded 2 rows");
    assert.deepEqual(await storedRows(), ["web-1,core", "web-2,edge"]);
  });

  it("asks for the column in which ranges end", async () => {
    await dropForNewTable("first,last,land\n10.0.0.0,10.0.0.255,NL\n10.0.1.0,10.0.1.255,BE\n");
    await button(`Create ${name}`).waitFor();
    await page.getByLabel("Keys match").selectOption("cidr");
    await button("Preview changes").click();
    await button("Name the column of last addresses").click();
    await press(..."last", "Enter");
    await button(`Create ${name}`).click();
    await see("Uploaded 2 rows");
    assert.equal((await cluster.call("GET", `${table}/rows/10.0.1.7?min_version=1`)).row.land, "BE");
  });

  it("reports an edit that the files have taken over and then changed", async () => {
    await openTable(HOSTS, cluster.adminToken);
    await cluster.call("PATCH", table, { settle_hours: 0 });
    await colleagueSets("web-1", { tier: "tin" });
    await cluster.call("POST", `${table}/replace`, HOSTS.replace("gold", "tin"));
    await dropWholeFile("nightly.csv", HOSTS.replace("gold", "lead"));
    await button(`Replace ${name}`).click();
    await page.getByRole("row", { name: "moved on web-1 core tin lead" }).waitFor();
  });

  it("shows both values of a clash before the upload, and once after it", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "mine" });
    await dropWholeFile("nightly.csv", HOSTS.replace("gold", "theirs"));
    const clash = page.getByRole("row", { name: "web-1 tier mine theirs" });
    await clash.waitFor();
    await button(`Replace ${name}`).click();
    await see("Uploaded 3 rows");
    await clash.waitFor();
    await page.getByText("Loading…").waitFor({ state: "detached" });
    assert.equal(await page.getByRole("row", { name: "web-1" }).count(), 1);
    assert.equal((await storedRows())[0], "web-1,core,mine");
  });

  it("counts each edited row once, and marks the cell that was kept", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "mine" });
    await colleagueSets("web-2", { tier: "fixed" });
    await dropWholeFile("nightly.csv", HOSTS.replace("gold", "theirs").replace("web-2,core", "web-2,edge"));
    await button(`Replace ${name}`).click();
    await see("Uploaded 3 rows");
    assert.deepEqual(await page.locator(".fates .badge").allInnerTexts(), ["1 kept", "1 clashed"]);
    await page.getByRole("row", { name: "kept web-2 core edge fixed as edited" }).waitFor();
    await see("The table's rows: 0 added, 1 changed, 0 removed.");
    await page.getByRole("link", { name: "History", exact: true }).click();
    await button("Inspect version 4").click();
    await see("The table against the version before: 0 added, 1 changed, 0 removed.");
    assert.deepEqual(await page.locator(".fates .badge").allInnerTexts(), ["1 kept", "1 clashed"]);
  });

  it("names the rows that clash in the preview of a large file", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "mine" });
    const path = join(cluster.dir, "large.csv");
    const more = Array.from({ length: 110 }, (_, row) => `big-${row},core,${"x".repeat(100_000)}\n`);
    writeFileSync(path, HOSTS.replace("gold", "theirs") + more.join(""));
    await page.getByRole("link", { name: "Upload", exact: true }).click();
    await page.locator("input[type=file]").setInputFiles(path);
    await button("No, replace the table with it").click();
    await see("The rows: web-1");
  });

  it("previews a new table in the file's order of columns", async () => {
    await dropForNewTable("sku,zone,2027,area\na,b,c,d\n");
    await see("What will change");
    assert.deepEqual(await page.locator(".stage th").allTextContents(), ["Change", "sku", "zone", "2027", "area"]);
  });

  it("advises no other key for a table that exists", async () => {
    await openTable();
    await dropWholeFile("nightly.csv", `${HOSTS}web-1,core,tin\n`);
    assert.match(await said(), /Keep the last of each key/);
    assert.doesNotMatch(await said(), /Key columns/);
  });

  it("offers a restore if an undo would remove an edited column", async () => {
    await openTable();
    await cluster.call("POST", `${table}/replace?allow_schema_change=true`, HOSTS.replace("tier", "rank"));
    await colleagueSets("web-1", { rank: "mine" });
    await tab("History");
    await button("Undo version 2").click();
    await button("Undo it").click();
    await see("which would be removed");
    assert.doesNotMatch(await page.getByRole("dialog").innerText(), /=/);
    await page.getByRole("dialog").getByRole("button", { name: "Restore version 1" }).click();
    await see("Restored version 1");
    assert.deepEqual(await storedRows(), HOSTS.split("\n").slice(1, -1));
  });

  it("asks before it adds a key with a space at its end", async () => {
    await openTable();
    await button("Add row").click();
    await page.keyboard.insertText("web-3 ");
    await button("Add").click();
    await button("Go back").click();
    assert.equal((await storedRows()).length, 3);
    await button("Add").click();
    await button("Add it with the spaces").click();
    await see("Added in version 2");
    assert.ok((await storedRows()).includes("web-3 ,,"));
  });

  it("cancels an upload that no builder takes", async () => {
    await openTable();
    await page.route(/\/uploads\?/, (route) => route.fulfill(UNAVAILABLE));
    await dropWholeFile("nightly.csv", HOSTS);
    await see("Trying again");
    await button("Cancel").click();
    await see("Cancelled. The table is unchanged.");
    await untilAllIsSent();
  });

  for (const [arrives, told, tier] of [
    [false, "Cancelled. The table is unchanged.", "gold"],
    [true, "Undo this upload", "tin"],
  ]) {
    it(`sends no commit after Cancel, and goes by one that ${arrives ? "had" : "had not"} arrived`, async () => {
      await openTable();
      await dropWholeFile("nightly.csv", HOSTS.replace("gold", "tin"));
      await button(`Replace ${name}`).waitFor();
      await page.route(/\/commit\?/, async (route) => {
        if (arrives) await route.fetch({ url: route.request().url().replace("wait=false", "wait=true") });
        await route.abort();
      });
      await button(`Replace ${name}`).click();
      await see("Trying again");
      await button("Cancel").click();
      await see(`${told}`);
      await untilAllIsSent();
      assert.equal((await storedRows())[0], `web-1,core,${tier}`);
    });
  }

  it("asks about an upload that came between its check of the preview and its opening", async () => {
    await openTable();
    await dropWholeFile("nightly.csv", HOSTS.replace("gold", "tin"));
    await button(`Replace ${name}`).waitFor();
    const colleagueUploads = () => cluster.call("POST", `${table}/replace`, HOSTS.replace("gold", "theirs"));
    await justBefore(/\/uploads(\?|$)/, colleagueUploads);
    await button(`Replace ${name}`).click();
    await see("Someone has replaced or dropped the table");
    assert.equal((await storedRows())[0], "web-1,core,theirs");
    await button("Upload anyway").click();
    await see("Undo this upload");
    assert.equal((await storedRows())[0], "web-1,core,tin");
  });

  it("gives up a history that can't be read only once its user has agreed", async () => {
    await openTable();
    const lost = { status: 503, json: { error: { code: "history_unreadable", message: "It is lost." } } };
    await page.route(new RegExp(`/${name}$`), (route) =>
      route.request().method() === "DELETE" ? route.fulfill(lost) : route.continue(),
    );
    await tab("Settings");
    await button("Drop table").click();
    await press(...name, "Enter");
    await button("Give it up").waitFor();
    assert.equal((await storedRows()).length, 3);
    await button("Give it up").click();
    await page.getByRole("row", { name: "dropped" }).waitFor();
  });
}
