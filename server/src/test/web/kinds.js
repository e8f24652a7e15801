// Kinds of key, and formats other than CSV.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { it } from "node:test";
import {
  button,
  cell,
  cluster,
  dropFile,
  HOSTS,
  name,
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

export function kinds() {
  it("makes, edits and marks a table whose key has two columns and ignores case", async () => {
    await visit("#/", writeToken);
    await button("New table").waitFor();
    await dropFile(`${name}.csv`, 'proto,port,use\nTCP,443,web\nTCP,"a,b",odd\n');
    await button("Continue").click();
    await see("The upload stopped");
    await page.getByLabel("Key columns").fill("proto, port");
    await page.getByLabel("Keys match").selectOption("ignore_case");
    await button("Preview changes").click();
    await see("The new table's key is proto, port, matched in any letter case.");
    await button(`Create ${name}`).click();
    await tab("See the rows");
    await typeInto("odd", "even");
    await press("Enter");
    await page.locator("td.edited", { hasText: "even" }).waitFor();
    await page.getByLabel("Find").fill("udp, 53");
    await button("Add a row with this key").click();
    await page.getByLabel("New use").fill("dns");
    await press("Enter");
    await see("Added in version 3");
    await page.getByLabel("Find").fill("");
    await button("Delete TCP,443").click();
    await button("Delete").click();
    await see("Deleted in version 4");
    assert.deepEqual(await storedRows(), ["TCP,a,b,even", "udp,53,dns"]);
  });

  it("doesn't take the range around an address for that address's row", async () => {
    await visit("#/", writeToken);
    await button("New table").click();
    await page.getByLabel("Table name").fill(name);
    await page.getByPlaceholder("host, team, tier").fill("net, owner");
    await page.getByLabel("Keys match").selectOption("cidr");
    await button("Continue").click();
    await see("No rows yet");
    await cluster.call("PUT", `${table}/row?key=10.0.0.0/8`, { owner: "office" });
    await button("Add row").click();
    await press(..."10.1.2.3", "Tab", "x", "Enter");
    await see("Added in version 3");
    assert.deepEqual(await storedRows(), ["10.0.0.0/8,office", "10.1.2.3,x"]);
  });

  /** @type {[string, (at: number) => string, string][]} */
  const spellings = [
    ["ignore_case", (at) => `web-${at}`, "Cancel"],
    ["ignore_case", (at) => `web-${at}`, "Replace it"],
    ["cidr", (at) => `fd00:${at + 1}::/32`, "Cancel"],
  ];
  for (const [match, keyAt, answer] of spellings) {
    it(`keeps each line to its row after “${answer}” for a key in another spelling (${match})`, async () => {
      await cluster.call("PUT", table, { key: "key", match, columns: ["key", "value"] });
      await openTable(`key,value\n${Array.from({ length: 1100 }, (_, at) => `${keyAt(at)},v${at}\n`).join("")}`);
      const keys = await page.locator("td.key").allTextContents();
      await press("n", ...keys[3].toUpperCase(), "Tab", "x", "Enter");
      await page.locator("dialog").getByRole("button", { name: answer }).click();
      await page.locator(".draft[aria-busy]").waitFor({ state: "detached" });
      assert.equal(await page.locator("td.key").count(), keys.length);

      await cell(keys[6]).click();
      await press("ArrowRight", ..."mine", "Enter");
      await see("Saved as version");
      await button(`Delete ${keys[10]}`).click();
      await button("Delete").click();
      await see("Deleted in version");
      const { version } = await cluster.call("GET", table);
      const { rows } = await cluster.call("POST", `${table}/lookup`, { keys, min_version: version });
      assert.equal(rows[6].value, "mine");
      assert.deepEqual(
        keys.filter((_, at) => !rows[at]),
        [keys[10]],
      );
    });
  }

  it("finds an address's range, and a key of two columns, in a small table too", async () => {
    const find = async (/** @type {string} */ text, /** @type {string} */ caption) => {
      await page.getByLabel("Find").fill("");
      await page.getByText("3 rows", { exact: true }).waitFor();
      await page.keyboard.type(text);
      await press("Enter");
      await page.locator("td:focus").waitFor();
      await page.getByText(caption, { exact: true }).waitFor();
      return page.locator("td.key").allTextContents();
    };
    await cluster.call("PUT", table, { key: "net", match: "cidr", columns: ["net", "use"] });
    await openTable("net,use\n10.1.2.0/24,a\n110.1.2.40/29,b\n9.0.0.0/8,c\n");
    assert.deepEqual(await find("10.1.2.77", "1 row"), ["10.1.2.0/24"]);
    assert.deepEqual(await find("10.1.2.4", "2 rows"), ["10.1.2.0/24", "110.1.2.40/29"]);

    await cluster.call("DELETE", table);
    await cluster.call("POST", `${table}/replace?key=proto&key=port`, "proto,port\ntcp,443\nudp,443\nudp,53\n");
    await cell("tcp").or(page.getByText("No row holds")).waitFor();
    assert.deepEqual(await find("udp,443", "1 row"), ["udp", "443"]);
  });

  it("takes JSON Lines, and a Parquet file that it exported", async () => {
    await openTable();
    await button("Export").click();
    await page.getByLabel("Parquet").check();
    const [file] = await Promise.all([page.waitForEvent("download"), button("Download").click()]);
    assert.equal(file.suggestedFilename(), `${name}.v1.parquet`);

    await dropFile("hosts.jsonl", '{"host":"a","team":"b","tier":1.50}\n');
    await button(`Replace ${name}`).click();
    await see("Uploaded 1 row");
    assert.deepEqual(await storedRows(), ["a,b,1.50"]);
    await dropFile("no-extension", readFileSync(await file.path()));
    await button("No, replace the table with it").click();
    await button(`Replace ${name}`).click();
    await see("Uploaded 3 rows");
    assert.deepEqual(await storedRows(), HOSTS.split("\n").slice(1, -1));
  });
}
