// A file that waits for a person's decision.

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  button,
  cluster,
  colleagueSets,
  dropWholeFile,
  HOSTS,
  name,
  openTable,
  page,
  press,
  see,
  storedRows,
  TENANT,
  tab,
  table,
  visit,
  writeToken,
} from "./browser.js";

const NEXT = "host,team,tier\nweb-1,core,tin\nweb-2,core,silver\nweb-4,search,gold\n";

export function reviews() {
  const review = () => page.getByRole("region", { name: "Upload in review" });
  const lookUp = async (/** @type {string} */ key) => {
    await page.getByLabel("Look up a key").fill(key);
    await press("Enter");
  };

  it("shows what a job's file would change, looks up keys in it, and approves it", async () => {
    await cluster.call("POST", `${table}/replace`, HOSTS);
    await cluster.call("POST", `${table}/replace?review=true`, NEXT);
    await colleagueSets("web-2", { tier: "trial" });
    await visit(`#/tenants/acme/${name}/upload`, writeToken);
    for (const count of ["1 added", "1 changed", "1 removed"]) await review().getByText(count).waitFor();
    await lookUp("web-2");
    await review()
      .getByRole("row", { name: /unchanged.*web-2.*trial/ })
      .waitFor();
    await lookUp("web-9");
    await see("No row has the key “web-9”");
    assert.equal((await storedRows())[0], "web-1,core,gold");

    await button("Approve").click();
    await button("Make it live").click();
    await page.getByRole("dialog").getByText("1 kept on top").waitFor();
    await button("Close").click();
    await review().waitFor({ state: "detached" });
    assert.deepEqual(await storedRows(), ["web-1,core,tin", "web-2,core,trial", "web-4,search,gold"]);
  });

  it("offers a review for a file that changes too much, and rejects it", async () => {
    await openTable();
    await tab("Settings");
    await page.getByLabel("Most rows that a file may change without a review").fill("50");
    await button("Save").click();
    await see("Settings saved");
    await dropWholeFile("hosts.csv", NEXT);
    await see("The upload stopped");
    await button("Send for review").click();
    await button("Reject").click();
    await button("Reject it").click();
    await review().waitFor({ state: "detached" });
    assert.equal((await cluster.call("GET", `${table}/uploads`)).uploads[0].state, "aborted");
    assert.equal((await storedRows())[0], "web-1,core,gold");
  });

  it("overwrites only the edits that the preview counted, as a replace does", async () => {
    await openTable();
    await cluster.call("PATCH", table, { overwrite_edits: true });
    await colleagueSets("web-1", { team: "early" });
    await see("version 2");
    await dropWholeFile("hosts.csv", NEXT);
    await see("What will change");
    await colleagueSets("web-2", { tier: "late" });
    await button("Send for review").click();
    await see("The preview is out of date");
    await button("Upload anyway").click();
    await button("Approve").click();
    await button("Make it live").click();
    await see("Uploaded 3 rows");
    assert.deepEqual(await storedRows(), ["web-1,core,tin", "web-2,core,late", "web-4,search,gold"]);
  });

  it("names the column that a file removes, in its review and in the history", async () => {
    await cluster.call("POST", `${table}/replace`, HOSTS);
    await cluster.call("POST", `${table}/replace?review=true&allow_schema_change=true`, HOSTS.replace(/,\w+$/gm, ""));
    await visit(`#/tenants/acme/${name}/upload`, writeToken);
    await review().getByText("This file removes the column tier.").waitFor();
    await button("Approve").click();
    await button("Make it live").click();
    await review().waitFor({ state: "detached" });
    await tab("History");
    await button("Inspect version 2").click();
    await see("This file removes the column tier.");
  });

  it("follows a colleague who sends a file, renames a column and approves the file", async () => {
    await cluster.call("POST", `${table}/replace`, HOSTS);
    await visit(`#/tenants/acme/${name}/upload`, writeToken);
    await see("Choose a file");
    const { upload } = await cluster.call("POST", `${table}/replace?review=true`, NEXT);
    await review().getByText(upload).waitFor();
    await review().getByRole("columnheader", { name: "tier" }).waitFor();
    await cluster.call("POST", `${table}/columns`, { rename: { tier: "class" } });
    await review().getByRole("columnheader", { name: "class" }).waitFor();
    assert.equal(await review().getByText("tier").count(), 0);
    await cluster.call("POST", `${table}/uploads/${upload}/approve`);
    await review().waitFor({ state: "detached" });
  });

  it("offers an edit token no way past a limit on changes but the review", async () => {
    await openTable(HOSTS, (await cluster.call("POST", `${TENANT}/tokens`, { access: "edit" })).token);
    await cluster.call("PATCH", table, { max_changed_percent: 50 });
    await dropWholeFile("hosts.csv", NEXT);
    await see("The upload stopped");
    assert.equal(await button("The change is meant").count(), 0);
    await button("Send for review").click();
    await see("It takes a token with write access to approve it.");
    assert.equal(await button("Approve").count(), 0);
  });

  it("counts no review as a running upload", async () => {
    await cluster.call("POST", `${table}/replace?review=true`, NEXT);
    await visit("#/cluster", cluster.adminToken);
    await page.getByRole("row", { name: new RegExp(`${name} in_review`) }).waitFor();
    const text = await page.locator("main").innerText();
    const running = text.match(/^acme\/\w+\s+(open|building|staging)\s/gm) ?? [];
    assert.match(text, new RegExp(`^${running.length}\\s+uploads running`, "m"));
  });

  it("names who approved a file", async () => {
    const { token } = await cluster.call("POST", `${TENANT}/tokens`, { access: "write", name: "approver" });
    await cluster.call("POST", `${table}/replace?review=true`, NEXT);
    await visit(`#/tenants/acme/${name}/upload`, token);
    await button("Approve").click();
    await button("Make it live").click();
    await review().waitFor({ state: "detached" });
    await tab("History");
    assert.match(await page.locator("tr", { has: button("Inspect version 1") }).innerText(), /approver/);
  });

  it("lists a new table that waits in review", async () => {
    await cluster.call("POST", `${table}/replace?review=true`, NEXT);
    await visit("#/tenants/acme", writeToken);
    await see("Dropped tables");
    assert.equal(await page.getByText(name, { exact: true }).count(), 1);
  });

  it("says why an approval came too late", async () => {
    await cluster.call("POST", `${table}/replace?review=true`, NEXT);
    await visit(`#/tenants/acme/${name}/upload`, writeToken);
    await lookUp("web-4");
    await review()
      .getByRole("row", { name: /added.*web-4/ })
      .nth(1)
      .waitFor();
    await button("Approve").click();
    await cluster.call("POST", `${table}/replace`, HOSTS);
    await button("Make it live").click();
    await see("The table was replaced");
    await button("Cancel").click();
    await review().waitFor({ state: "detached" });
  });
}
