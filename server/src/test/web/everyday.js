// Signing in, editing, uploading and going back.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { it } from "node:test";
import { gzipSync } from "node:zlib";
import {
  button,
  cell,
  cluster,
  colleagueSets,
  download,
  dropFile,
  dropWholeFile,
  EDITS,
  HOSTS,
  name,
  numberedRows,
  openTable,
  page,
  press,
  see,
  signIn,
  storedRows,
  TENANT,
  tab,
  table,
  typeInto,
  visit,
  writeToken,
} from "./browser.js";

export function everyday() {
  it("refuses a wrong token, keeps a good one over a reload, and forgets it on signing out", async () => {
    await cluster.call("POST", `${table}/replace`, HOSTS);
    await page.goto(cluster.url);
    await signIn("wrong");
    await see("doesn't know that token");
    await signIn(writeToken);
    await page.getByRole("link", { name }).click();
    await see("v1 · current");
    await page.reload();
    await cell("web-1").waitFor();
    await button("Sign out").click();
    await button("Sign in").waitFor();
    assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length), 0);
  });

  it("offers a reader no way to write", async () => {
    await openTable(HOSTS, (await cluster.call("POST", `${TENANT}/tokens`, { access: "read" })).token);
    await cell("gold").dblclick();
    assert.equal(await page.getByLabel("tier of web-1").isEditable(), false);
    assert.equal(await page.getByRole("button", { name: /Add row|Delete/ }).count(), 0);
    assert.deepEqual(await page.locator(".tabs a").allTextContents(), ["Rows", "History", "Edits"]);
  });

  it("lets the admin see the cluster, and make a tenant and an empty table", async () => {
    await visit("#/", cluster.adminToken);
    await page.getByRole("link", { name: "acme" }).waitFor();
    await tab("Cluster");
    await see("1 of 1 nodes ready");

    await tab("Almanac");
    await button("New tenant").click();
    await press(..."two", "Enter");
    await button("New table").click();
    await press("t", "Tab", ..."a,b", "Enter");
    await see("No rows yet");
    assert.deepEqual((await cluster.call("GET", "/v1/tenants/two/tables/t")).columns, ["a", "b"]);
  });

  it("shows the admin what each table has used", async () => {
    await openTable();
    await visit("#/", cluster.adminToken);
    await tab("Usage");
    await page.getByRole("link", { name: "acme", exact: true }).waitFor();
    await page.getByLabel("Show").selectOption("Tables");
    await page.getByLabel("Largest by").selectOption("Uploaded");
    await page.getByRole("row", { name: new RegExp(`^acme/${name} [\\d,]+ 0 ${HOSTS.length} \\S+ 0 [1-9]`) }).waitFor();
  });

  it("says that a new tenant's name is taken", async () => {
    await visit("#/", cluster.adminToken);
    await button("New tenant").click();
    await press(..."acme", "Enter");
    await see("There is a tenant of that name already.");
  });

  it("says how far each copy lags", async () => {
    await openTable();
    const copies = [
      { node: "slow", version: 1 },
      { node: "lost", version: null },
    ];
    await page.route(`**${table}`, async (route) =>
      route.fulfill({ json: { ...(await (await route.fetch()).json()), copies } }),
    );
    await colleagueSets("web-1", { tier: "newer" });
    await see(/v1 · 1 version, \d+ s behind/);
    await see("lost not answering");
  });

  it("asks before it overwrites a colleague's change to the same cell, and keeps theirs to another", async () => {
    await openTable();
    await typeInto("gold", "mine");
    await colleagueSets("web-1", { tier: "theirs" });
    await press("Enter");
    await see("Someone changed this cell");
    assert.deepEqual(await page.locator("dialog dd").allTextContents(), ["gold", "theirs", "mine"]);
    await button("Keep theirs").click();
    await typeInto("theirs", "mine");
    assert.equal((await storedRows())[0], "web-1,core,theirs");

    await colleagueSets("web-1", { team: "edge" });
    await press("Enter");
    await see("Saved as version 4");
    await cell("edge").waitFor();
    assert.equal((await storedRows())[0], "web-1,edge,mine");
  });

  it("notices a colleague's change that lands between its check and its write", async () => {
    await openTable();
    let raced = false;
    await page.route(EDITS, async (route) => {
      if (!raced) await colleagueSets("web-1", { tier: "theirs" });
      raced = true;
      await route.continue();
    });
    await typeInto("gold", "mine");
    await press("Enter");
    await see("Someone changed this cell");
    assert.equal((await storedRows())[0], "web-1,core,theirs");
    await button("Save mine").click();
    await see("Saved as version 3");
    assert.equal((await storedRows())[0], "web-1,core,mine");
  });

  it("saves an edit once when its reply is lost", async () => {
    await openTable();
    /** @type {string[]} */
    const keys = [];
    await page.route(EDITS, async (route) => {
      keys.push(route.request().headers()["idempotency-key"]);
      const response = await route.fetch();
      await (keys.length === 1 ? route.abort() : route.fulfill({ response }));
    });
    await typeInto("gold", "once");
    await press("Enter");
    await see("Saved as version 2");
    assert.match(keys[0], /^web-/);
    assert.deepEqual(keys, [keys[0], keys[0]]);
    assert.equal((await cluster.call("GET", table)).version, 2);
  });

  it("shows markup as text, edits any key, and exports formulas inert for spreadsheets", async () => {
    const markup = "<img src=x onerror=alert(1)><b>bold</b>";
    const csv = `<i>key</i>,__proto__,sum\n../<u>a/b?c#%</u>,${markup},=1+1\n`;
    await openTable(csv);
    const elements = page.locator("main, dialog").locator("img, b, i, u");
    await typeInto(markup, `${markup}!`);
    await press("Enter");
    await see("Saved as version 2");
    await press("Delete");
    assert.match(await page.getByRole("dialog").innerText(), /<b>bold<\/b>!/);
    assert.equal(await elements.count(), 0);
    await button("Cancel").click();

    await button("Export").click();
    await page.getByLabel("Exact CSV").check();
    assert.deepEqual(await download(), { fileName: `${name}.v2.csv`, text: csv.replace("</b>", "</b>!") });
    await button("Export").click();
    assert.match((await download()).text, /,'=1\+1\n$/);

    await dropWholeFile("markup.csv", csv.replace("bold", "new"));
    await button("Take the file's values instead").click();
    await see("<b>new</b>");
    assert.equal(await elements.count(), 0);
  });

  it("previews an upload, reports the edits that it met, and undoes it", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "fixed" });
    await colleagueSets("web-2", { team: "by hand" });
    const rowsBefore = await storedRows();
    await dropWholeFile(
      "nightly.csv.gz",
      gzipSync("host,team,tier\nweb-1,core,gold\nweb-2,edge,silver\nweb-4,new,gold\n"),
    );
    await see("What will change");
    assert.deepEqual(await page.locator(".tile").allTextContents(), [
      "3 in the file",
      "1 added",
      "0 changed",
      "1 removed",
    ]);
    assert.deepEqual(await storedRows(), rowsBefore);

    await button(`Replace ${name}`).click();
    await see("Uploaded 3 rows as version 4");
    await page.getByRole("row", { name: "kept web-1 core fixed" }).waitFor();
    await page.getByRole("row", { name: /^web-2 team by hand/ }).waitFor();
    assert.deepEqual(await storedRows(), ["web-1,core,fixed", "web-2,by hand,silver", "web-4,new,gold"]);

    await tab("History");
    await button("Undo version 4").click();
    await button("Undo it").click();
    await see("Undone, as version 5");
    assert.deepEqual(await storedRows(), rowsBefore);

    await button("Restore version 1").click();
    await button("Restore").click();
    await see("Restored version 1, as version 6");
    assert.deepEqual(await storedRows(), HOSTS.split("\n").slice(1, -1));
  });

  it("says that edits clashed and were kept, and takes the file's values when asked to", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "fixed" });
    await colleagueSets("web-2", { team: "by hand" });
    await dropWholeFile("nightly.csv", HOSTS.replace("gold", "tin"));
    await see("1 edited row clashes with this file. The edit will be kept.");
    await button(`Replace ${name}`).click();
    await see("1 edited row clashed with this file. The edit was kept.");
    assert.equal((await storedRows())[0], "web-1,core,fixed");
    await button("Take the file's values").click();
    await see("The file's value will be taken.");
    await button(`Replace ${name}`).click();
    await see("The file's value was taken.");
    assert.deepEqual(await storedRows(), ["web-1,core,tin", "web-2,by hand,silver", "web-3,search,bronze"]);
  });

  it("marks edited cells, lists edits and clashes with both values, and clears one or all", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "fixed" });
    await colleagueSets("web-2", { team: "by hand" });
    await cluster.call("DELETE", `${table}/rows/web-3`);
    await cluster.call("PUT", `${table}/rows/web-4`, { team: "new", tier: "gold" });
    await cluster.call("POST", `${table}/replace`, HOSTS.replace("gold", "tin"));
    await page.locator("td.clash", { hasText: "fixed" }).waitFor();
    assert.deepEqual(await page.locator("td.edited").allTextContents(), ["fixed", "by hand", "new", "gold"]);

    await tab("Edits");
    await page.getByRole("row", { name: "stands web-2 team by hand core" }).waitFor();
    await page.getByRole("row", { name: "stands web-3 whole row deleted search, bronze" }).waitFor();
    await page.getByLabel("Only clashes").check();
    await button("Clear all clashes").waitFor();
    await page.getByRole("row", { name: "clash web-1 tier fixed tin" }).waitFor();
    assert.equal(await page.locator("main tbody").count(), 1);
    await button("Clear web-1").click();
    await button("Clear").click();
    await see("No clashes");

    await tab("Edits");
    await button("Clear web-2").click();
    await colleagueSets("web-2", { tier: "unseen" });
    await button("Clear").click();
    await see("Someone has edited this row since");
    await button("Cancel").click();
    await see("unseen");
    await button("Clear all").click();
    await colleagueSets("web-2", { tier: "later" });
    await button("Clear them").click();
    await see("Cleared 2 rows");
    assert.deepEqual(await storedRows(), ["web-1,core,tin", "web-2,by hand,later", "web-3,search,bronze"]);
  });

  it("ends a clash in favour of the edit", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "fixed" });
    await colleagueSets("web-3", { tier: "dropped" });
    await cluster.call("POST", `${table}/replace`, "host,team,tier\nweb-1,core,tin\n");
    await visit(`#/tenants/acme/${name}/clashes`, writeToken);
    await button("Keep web-1").click();
    await button("Keep web-1").waitFor({ state: "detached" });
    await button("Keep web-3").click();
    await see("No clashes");
    assert.deepEqual(await storedRows(), ["web-1,core,fixed", "web-3,search,dropped"]);
  });

  it("checks the number of rows, and renames a column with its edits", async () => {
    const rows = Array.from({ length: 100 }, (_, index) => `k${index},v\n`).join("");
    await openTable(`key,old\n${rows}`);
    await colleagueSets("k1", { old: "fixed" });
    await dropWholeFile("few.csv", "key,new\nk1,v\n");
    await button("Rename a column").first().click();
    await page.getByLabel("Column in the table").selectOption("old");
    await page.getByLabel("Its name in the file").fill("new");
    await page.getByLabel("Expected rows").fill("2");
    await button("Preview changes").click();
    await see("expect_rows is 2");
    await page.getByLabel("Expected rows").fill("1");
    await button("Preview changes").click();
    await button("The file is whole").click();
    await button(`Replace ${name}`).click();
    await see("Uploaded 1 row");
    assert.deepEqual((await cluster.call("GET", `${table}/rows`)).rows, [{ key: "k1", new: "fixed" }]);
  });

  it("passes the limit on removals of a table that may shrink", async () => {
    await cluster.call("POST", `${table}/replace`, "key,value\na,1\n");
    await cluster.call("PATCH", table, { allow_shrink: true, max_removed_percent: 10 });
    await openTable("key,value\na,1\nb,2\n");
    await dropWholeFile("few.csv", "key,value\na,1\n");
    await button("The file is whole").click();
    await button(`Replace ${name}`).click();
    await see("Uploaded 1 row");
  });

  it("saves the settings for clashes, which uploads then follow", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "fixed" });
    await tab("Settings");
    await page.getByLabel("When an edit and a file clash").selectOption("refuse");
    await page.getByLabel("Hours until an edit settles").fill("0.5");
    await page.getByLabel("Hours for which merged rows stand").fill("2.5");
    await page.getByLabel("Allow files with far fewer rows").check();
    await button("Save").click();
    await see("Settings saved");
    const { settings } = await cluster.call("GET", table);
    assert.equal(settings.merge_hours, 2.5);
    assert.deepEqual([settings.on_clash, settings.settle_hours, settings.allow_shrink], ["refuse", 0.5, true]);
    await dropWholeFile("nightly.csv", HOSTS.replace("gold", "tin"));
    await button("Keep the edits").click();
    await see("The edit will be kept.");
  });

  it("edits one column's rule, keeps the others' exactly, and shows why an edit breaks it", async () => {
    await openTable();
    await tab("Settings");
    await button("Change the rule for tier").click();
    await page.getByLabel("Must not be empty").check();
    await page.getByLabel("Allowed values").fill("gold\n<b>tin</b>\n");
    await cluster.call("PATCH", table, { rules: { team: { type: "integer", max: "9007199254740993" } } });
    await button("Save the rule").click();
    await see("Not empty. One of gold, <b>tin</b>");
    await see("A whole number. At most 9007199254740993");
    await page.getByLabel("Most keys that a file may remove").fill("5");
    await button("Save").click();
    await see("Settings saved");
    assert.equal((await cluster.call("GET", table)).settings.max_removed_percent, 5);

    await button("Change the rule for team").click();
    await cluster.call("PATCH", table, { rules: { team: { required: true }, tier: { one_of: ["gold"] } } });
    await page.getByLabel("At least").fill("1");
    await button("Save the rule").click();
    await see("Someone has changed this rule to “Not empty”");
    await button("Cancel").click();
    await tab("Rows");
    await typeInto("gold", "lead");
    await press("Enter");
    await see(/must be one of/);
  });

  it("saves a list of allowed values that differs from the last only in where its values end", async () => {
    await openTable();
    await cluster.call("PATCH", table, { rules: { tier: { one_of: ["red, blue"] } } });
    await tab("Settings");
    await see(/One of .?red, blue/);
    await button("Change the rule for tier").click();
    await page.getByLabel("Allowed values").fill("red\nblue");
    await button("Save the rule").click();
    await see("Rule saved");
    assert.deepEqual((await cluster.call("GET", table)).rules.tier.one_of, ["red", "blue"]);
  });

  it("adds a column, whose cells start empty", async () => {
    await openTable();
    await tab("Settings");
    await button("Add a column").click();
    await page.getByRole("dialog").getByLabel("Name").fill("<i>owner");
    await button("Add it").click();
    await button("Change the rule for <i>owner").waitFor();
    assert.equal((await storedRows())[0], "web-1,core,gold,");
    await tab("History");
    await page.getByRole("row", { name: /^2 / }).waitFor();
  });

  it("renames and removes a column, and brings that back with its cells", async () => {
    await openTable();
    await tab("Settings");
    assert.equal(await button("Remove host").count(), 0);
    await button("Rename tier").click();
    await page.getByRole("dialog").getByLabel("New name").fill("<i>level");
    await button("Rename it").click();
    await button("Remove team").click();
    await button("Remove it").click();
    await button("Remove team").waitFor({ state: "detached" });
    assert.equal((await storedRows())[0], "web-1,gold");
    await tab("History");
    await page.getByRole("row", { name: /renamed tier to <i>level/ }).waitFor();
    await button("Undo version 3").click();
    await button("Undo it").click();
    await see("Undone, as version 4");
    assert.equal((await storedRows())[0], "web-1,core,gold");
  });

  it("reads a feed with comments, padding and no header, and shows the new table's key and columns", async () => {
    await visit("#/", writeToken);
    await button("New table").waitFor();
    await dropFile(`${name}.csv`, '# Blocked\n192.0.2.1, "spam"\n192.0.2.2, "scan"\n');
    await button("Continue").click();
    await button("Leave out lines that start with #").click();
    await button("Name the columns").click();
    await press(..."ip,why");
    await button("Preview changes").click();
    await button("Remove the spaces").click();
    await see("The new table's key is ip. Its columns are ip, why.");
    await button(`Create ${name}`).click();
    await see("Uploaded 2 rows");
    await see("The new table's key is ip.");
    assert.deepEqual(await storedRows(), ["192.0.2.1,spam", "192.0.2.2,scan"]);
  });

  it("offers an export's version as the base, and rebases later edits when asked to", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "later" });
    await dropFile(`${name}.v1.csv`, HOSTS.replace("bronze", "tin"));
    await button("Yes, save my changes as edits").click();
    await see("What will change");
    await page.getByLabel("All of the table's rows").check();
    await page.getByLabel("The file was exported from this table").check();
    await button("Preview changes").click();
    await button("Keep those edits on top").click();
    assert.equal(await page.getByLabel("Exported version").inputValue(), "1");
    await button(`Replace ${name}`).click();
    await page.getByRole("row", { name: "kept on top web-1" }).waitFor();
    assert.deepEqual(await storedRows(), ["web-1,core,later", "web-2,core,silver", "web-3,search,tin"]);
  });

  it("saves its own export as edits, and shows both values of a conflict", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "theirs" });
    await dropWholeFile(`old-${name}.v1.csv`, HOSTS);
    await button(`Replace ${name}`).waitFor();
    await dropFile(`${name}.v1.csv`, HOSTS.replaceAll("core", "another tenant's"));
    await button("No, replace the table with it").click();
    await page.getByRole("row", { name: /changed web-2/ }).waitFor();
    await button(`Replace ${name}`).waitFor();
    await dropFile(`${name}.v1 edited.csv`, HOSTS.replace("gold", "mine"));
    await button("Yes, save my changes as edits").click();
    await page.getByRole("row", { name: /both changed it web-1 core theirs mine/ }).waitFor();
    await dropFile(`${name}.v1 edited.csv`, HOSTS.replace("bronze", "tin"));
    await button("Yes, save my changes as edits").click();
    await button(`Save as edits of ${name}`).click();
    await see("The table's rows: 0 added, 1 changed, 0 removed.");
    assert.deepEqual(await storedRows(), ["web-1,core,theirs", "web-2,core,silver", "web-3,search,tin"]);
  });

  it("merges a file of changed rows, and counts them in the history", async () => {
    await openTable();
    await dropFile("changes.csv", "host,team,tier,gone\nweb-1,,,true\nweb-4,core,tin,\n");
    await see("Was this file made from");
    await page.getByLabel("Only the rows that changed").check();
    await page.getByLabel("Column that marks deleted rows").fill("gone");
    await button("Preview changes").click();
    await button(`Merge into ${name}`).click();
    await see("Merged the file as version 2");
    assert.deepEqual(await storedRows(), ["web-2,core,silver", "web-3,search,bronze", "web-4,core,tin"]);
    await tab("History");
    await see("The merged file has 3 rows: 1 new, 0 different, 1 gone");
  });

  it("keeps a merged row against a whole file, unless told that the file is newer", async () => {
    await openTable();
    await cluster.call("POST", `${table}/merge`, "host,team,tier\nweb-1,core,merged\n");
    await dropWholeFile("nightly.csv", HOSTS);
    await see("1 merged and kept");
    await page.getByLabel("The file is newer than all merges").check();
    await button("Preview changes").click();
    await see("1 merged and overwritten");
    await button(`Replace ${name}`).click();
    await see("Uploaded 3 rows");
    await page.getByRole("cell", { name: "merged and overwritten" }).waitFor();
    assert.equal((await storedRows())[0], "web-1,core,gold");
  });

  it("overwrites only the edits that its preview counted", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "previewed" });
    await dropWholeFile("truth.csv", HOSTS);
    await see("What will change");
    await page.getByLabel("The file is the whole truth").check();
    await button("Preview changes").click();
    await see("1 overwritten");
    await colleagueSets("web-2", { tier: "unseen" });
    await see("the table is now at 3");
    await button(`Replace ${name}`).click();
    await button("Upload anyway").click();
    await see("Uploaded 3 rows");
    assert.deepEqual(await storedRows(), ["web-1,core,gold", "web-2,core,unseen", "web-3,search,bronze"]);
  });

  it("makes a table from a file, showing the line of a flaw and the option that settles it", async () => {
    await visit("#/", writeToken);
    await button("New table").waitFor();
    await dropFile(`${name}.csv`, Buffer.from("city;note\nOslo;ok\nMalmö;first\nMalmö;last\n", "latin1"));
    await button("Continue").click();
    await see("Line 3 can't be read");
    assert.match(await page.locator("pre").innerText(), /Malm.;first/);
    await button("Read as Windows-1252").click();
    await button("Keep the last of each key").click();
    await button(`Create ${name}`).click();
    await see("Uploaded 2 rows");
    assert.deepEqual(await storedRows(), ["Malmö,last", "Oslo,ok"]);
  });

  it("refuses a large file by its start, but not for the row that the probe cuts", async () => {
    await openTable();
    await tab("Upload");
    const row = (/** @type {number} */ index) => `h${index},"${"line\n".repeat(20_000)}",gold\n`;
    const rows = Array.from({ length: 340 }, (_, index) => row(index)).join("");
    const sent = await page.evaluateHandle(() => {
      /** @type {number[]} */
      const sizes = [];
      const send = XMLHttpRequest.prototype.send;
      XMLHttpRequest.prototype.send = function (/** @type {Blob} */ body) {
        sizes.push(body.size);
        send.call(this, body);
      };
      return sizes;
    });
    const choose = async (/** @type {string} */ header) => {
      const path = join(cluster.dir, `${header}.csv`);
      writeFileSync(path, `${header}\n${rows}`);
      await page.locator("input[type=file]").setInputFiles(path);
      await button("No, replace the table with it").click();
    };
    await choose("host,team,level");
    await button("Change the table's columns").waitFor();
    assert.deepEqual(await sent.jsonValue(), [6 << 20]);
    await choose("host,team,tier");
    await see("340 in the file");
    assert.deepEqual((await cluster.call("GET", "/v1/status")).uploads, []);
  });

  it("fixes a large file's base before it sends its start", async () => {
    await openTable();
    await page.route(
      /\/parts\/1$/,
      async (route) => {
        await cluster.call("POST", `${table}/merge`, "host,team,tier\nweb-1,core,merged\n");
        await route.continue();
      },
      { times: 1 },
    );
    await page.evaluate(
      async ([module, path, rows]) => {
        const { runUpload } = await import(module);
        // Only its size is large, which is all that calls for the probe.
        const file = Object.defineProperty(new File([rows], "nightly.csv"), "size", { value: 33 << 20 });
        await runUpload({ path }, file, {}, () => {}, new AbortController().signal);
      },
      ["/web/upload-run.js", table, HOSTS],
    );
    assert.equal((await storedRows())[0], "web-1,core,merged");
  });

  it("pages a large table, finds a key, and follows a colleague's edit", async () => {
    await openTable(numberedRows(2500));
    const keys = () => page.locator("td.key").allTextContents();
    const firstKeys = await keys();
    await button("Next page").click();
    await see("Page 2 of");
    assert.equal(new Set([...firstKeys, ...(await keys())]).size, 200);
    await colleagueSets((await keys())[0], { value: "live" });
    await cell("live").waitFor();
    await page.getByLabel("Find").fill("k2499");
    await page.getByText("1 row", { exact: true }).waitFor();
    assert.deepEqual(await keys(), ["k2499"]);
  });

  it("finds, edits, undoes, adds and deletes by keyboard alone", async () => {
    await openTable();
    const focused = (/** @type {string} */ text) => page.locator("td:focus", { hasText: text }).waitFor();
    await press("/");
    await page.keyboard.type("core");
    await press("Enter");
    await focused("web-1");
    await press("ArrowDown", "ArrowRight", "Enter", "x", "Escape", "a", "Tab", "Enter", "b", "Enter");
    await see("Saved as version 3");
    assert.equal((await storedRows())[1], "web-2,a,b");
    await press("Control+z");
    await see("Saved as version 4");

    await press("Escape", "n", "0", "Tab", "1", "Tab", "2", "Enter");
    await see("Added in version 5");
    await press("Escape", "/", "Backspace");
    await cell("bronze").waitFor();
    await press("Enter");
    await page.locator("td:focus").waitFor();
    await press("Control+End");
    await focused("bronze");
    await press("Delete", "Tab", "Tab", "Enter");
    await see("Deleted in version 6");
    await focused("silver");
    assert.deepEqual(await storedRows(), ["0,1,2", "web-1,core,gold", "web-2,a,silver"]);
    await press("Escape", "2");
    await button("Restore version 5").waitFor();
  });
}
