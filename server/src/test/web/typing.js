// A save goes to the key and the column that the user chose, with exactly the text that they typed.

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
  storedRow,
  storedRows,
  tab,
  table,
  typeInto,
  untilAllIsSent,
} from "./browser.js";

const TEAMS = "host,team,owner\ndb1,paymnets,ann\ndb2,paymnets,bob\ndb3,paymnets,cy\n";

export function typing() {
  /** @param {string} text */
  async function paste(text) {
    await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
    await page.evaluate((copied) => navigator.clipboard.writeText(copied), text);
    await press("Control+v");
  }

  it("takes every printable character as the start of a value, and runs no shortcut for it", async () => {
    await openTable(numberedRows(250));
    await button("Next page").click();
    await cell("v107").click();
    for (let code = 32; code < 127; code++) {
      const value = `${String.fromCharCode(code)}1`;
      await page.keyboard.type(value);
      assert.equal(await page.locator(":focus").inputValue(), value);
      await press("Escape");
    }
    for (const [index, value] of ["12.50", "[a,b]", "/usr/bin", "none"].entries()) {
      await page.keyboard.type(value);
      await press("Enter");
      await see(`Saved as version ${index + 2}`);
      assert.equal((await storedRow("k107")).value, value);
    }
  });

  it("pastes over the selected cell", async () => {
    await openTable();
    await cell("gold").click();
    await paste("platinum\r\n");
    await press("Enter");
    await see("Saved as version 2");
    assert.equal((await storedRow("web-1")).tier, "platinum");
  });

  it("takes an accent that is composed as the start of a value", async () => {
    await openTable();
    await cell("gold").click();
    const devTools = await page.context().newCDPSession(page);
    await devTools.send("Input.dispatchKeyEvent", { type: "rawKeyDown", key: "Dead" });
    await devTools.send("Input.imeSetComposition", { text: "´", selectionStart: 1, selectionEnd: 1 });
    await page.keyboard.insertText("é");
    await devTools.detach();
    await press(..."tain", "Enter");
    await see("Saved as version 2");
    assert.equal((await storedRows())[0], "web-1,core,étain");
  });

  it("turns page after page by keyboard", async () => {
    await openTable(numberedRows(250));
    await press("]");
    await see("101–200 of 250");
    await press("]");
    await see("201–250 of 250");
  });

  it("keeps a row in sight that an edit takes out of what was found, and saves its next cell", async () => {
    await openTable(TEAMS);
    await page.getByLabel("Find").fill("paymnets");
    await cell("paymnets").first().dblclick();
    await press(..."payments", "Tab");
    await see("Saved as version 2");
    await press(..."zoe", "Enter");
    await see("Saved as version 3");
    assert.deepEqual(await storedRows(), ["db1,payments,zoe", "db2,paymnets,bob", "db3,paymnets,cy"]);
  });

  it("saves nothing, and runs no shortcut, once the selected row has left the list", async () => {
    await openTable(TEAMS);
    await cell("ann").click();
    await cluster.call("DELETE", `${table}/rows/db1`);
    await cell("ann").waitFor({ state: "detached" });
    await cluster.call("DELETE", `${table}/rows/db3`);
    await cell("cy").waitFor({ state: "detached" });
    await press(..."net2", "Enter");
    await see("The cell that you had selected has left the list");
    await press("ArrowDown", ..."zoe", "Enter");
    await see("Saved as version 4");
    assert.deepEqual(await storedRows(), ["db2,paymnets,zoe"]);
  });

  for (const [change, query, csv] of [
    ["renamed", "rename=team:group", TEAMS.replace("team", "group")],
    ["removed", "allow_schema_change=true", "host,owner\ndb1,ann\ndb2,bob\ndb3,cy\n"],
  ]) {
    it(`chooses no cell for an arrow once the selected column was ${change}`, async () => {
      await openTable(TEAMS);
      await cell("paymnets").first().click();
      await cluster.call("POST", `${table}/replace?${query}`, csv);
      await page.locator("th", { hasText: "team" }).waitFor({ state: "detached" });
      await press("ArrowDown", ..."ops", "Enter", "ArrowDown", ..."ops", "Enter");
      await see(/has left the list|Saved as/);
      await untilAllIsSent();
      assert.deepEqual(await storedRows(), csv.split("\n").slice(1, -1));
      await press("Escape", "Tab");
      assert.equal(await page.locator("td:focus").count(), 1);
    });
  }

  for (const [keys, chosen] of [
    [["ArrowDown"], ["cy"]],
    [["ArrowUp", "ArrowDown"], []],
    [["Shift+Tab", "ArrowDown"], []],
  ]) {
    it(`chooses the cell that was meant or none for ${keys.join(", ")} from a row that has left`, async () => {
      await openTable(TEAMS);
      await cell("bob").click();
      await cluster.call("POST", `${table}/replace`, TEAMS.replace("db2,paymnets,bob", "db0,ops,di\ndb00,ops,ed"));
      await cell("bob").waitFor({ state: "detached" });
      await press(...keys);
      assert.deepEqual(await page.locator("td:focus").allInnerTexts(), chosen);
    });
  }

  it("keeps the message of each save that fails until it is dismissed", async () => {
    await openTable();
    await cell("gold").click();
    const release = await holdBack(/\/row\?key=web-1&/);
    await press(..."one", "Enter", "ArrowDown", ..."two", "Enter", "ArrowDown", ..."three", "Enter");
    await cluster.call("POST", `${table}/replace?rename=tier:level`, HOSTS.replace("tier", "level"));
    await see("version 2");
    release();
    await see("Couldn't save “three”");
    const values = async () => (await page.locator(".toasts").innerText()).match(/“.*”/g);
    assert.deepEqual(await values(), ["“one”", "“two”", "“three”"]);
    await button("Dismiss").first().click();
    assert.deepEqual(await values(), ["“two”", "“three”"]);
  });

  it("follows the selected column when an upload takes out the one before it", async () => {
    await openTable("host,team,owner,tier\ndb1,core,ann,gold\n");
    await cell("ann").click();
    await cluster.call("POST", `${table}/replace?allow_schema_change=true`, "host,owner,tier\ndb1,ann,gold\n");
    await cell("core").waitFor({ state: "detached" });
    await press(..."zoe", "Enter");
    await see("Saved as version 3");
    assert.deepEqual(await storedRows(), ["db1,zoe,gold"]);
  });

  it("shows a large table's rows under a renamed key that they bring before the description does", async () => {
    await openTable(numberedRows(1100));
    const release = await holdBack(/\/tables\/\w+$/);
    const renamed = numberedRows(1100).replace("key,", "id,");
    await cluster.call("POST", `${table}/replace?rename=key:id`, renamed);
    await cluster.call("GET", `${table}/rows/k7?min_version=2`);
    await page.getByLabel("Find").fill("k7");
    await page.getByText("1 row", { exact: true }).waitFor();
    release();
    await cell("k7").waitFor({ timeout: 10_000 });
  });

  it("edits the row of a double click's first click when the rows shift before its second", async () => {
    await openTable(TEAMS);
    await cell("bob").click();
    await cluster.call("DELETE", `${table}/rows/db1`);
    await cell("ann").waitFor({ state: "detached" });
    await cell("cy").hover();
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });
    await press(..."zoe", "Enter");
    await see("Saved as version 3");
    assert.deepEqual(await storedRows(), ["db2,paymnets,zoe", "db3,paymnets,cy"]);
  });

  it("leaves the typing where it is when a row that was added earlier arrives", async () => {
    await openTable();
    await button("Add row").click();
    await justBefore(EDITS, async () => {
      await cell("gold").click();
      await press("t");
    });
    await press(..."web-0", "Enter");
    await see("Added in version 2");
    await press(..."in", "Enter");
    await see("Saved as version 3");
    assert.deepEqual((await storedRows()).slice(0, 2), ["web-0,,", "web-1,core,tin"]);
  });

  it("keeps each line break of a cell as it was, and a pasted one as it came", async () => {
    await openTable('host,note\nweb-1,"a\r\nb\nc\rd"\n');
    await cell("a↵b↵c↵d").click();
    await press("Enter", "Control+Home", "!", "Control+End", "Shift+Enter", "e");
    await paste("\nf\r\ng");
    await press("Enter");
    await see("Saved as version 2");
    assert.equal((await storedRow("web-1")).note, "!a\r\nb\nc\rd\r\ne\nf\r\ng");
  });

  it("takes line breaks in a new row, pasted or typed, but none at the end of its key", async () => {
    await openTable();
    await button("Add row").click();
    await paste("web-4\r\n");
    await press("Tab");
    await paste("a\r\nb");
    await press("Tab", "c", "Shift+Enter", "d", "Enter");
    await see("Added in version 2");
    assert.deepEqual(await storedRow("web-4"), { host: "web-4", team: "a\r\nb", tier: "c\nd" });
  });

  it("spreads a pasted row over a new row's cells, and refuses one that doesn't fit", async () => {
    await openTable();
    await button("Add row").click();
    await paste("a\tb\tc\td\r\n");
    await see("These are 4 cells, but the row has room for 3 from here.");
    await paste("a\tb\tc\r\nd\te\tf\r\n");
    await see("These are several rows.");
    await paste('web-4\t"two\nlines\tand ""more"""\t5" disk\r\n');
    await press("Enter");
    await see("Added in version 2");
    assert.deepEqual(await storedRow("web-4"), { host: "web-4", team: 'two\nlines\tand "more"', tier: '5" disk' });
  });

  it("takes Backspace for emptying the cell, and deletes no row for a value that is typed after Delete", async () => {
    await openTable();
    await cell("silver").click();
    await press("Delete", ..."a", "Space", "b", "Enter");
    await button("Cancel").click();
    await cell("gold").click();
    await press("Backspace", ..."tin", "Enter");
    await see("Saved as version 2");
    assert.deepEqual(await storedRows(), HOSTS.replace("gold", "tin").split("\n").slice(1, -1));
  });

  it("undoes no earlier edit while a later one is being saved", async () => {
    await openTable();
    await cell("gold").click();
    await press(..."tin", "Enter");
    await see("Saved as version 2");
    const release = await holdBack(EDITS);
    await cell("silver").click();
    await press(..."oops", "Enter", "Control+z");
    release();
    await see("Saved as version 3");
    await press("Control+z");
    await cell("silver").waitFor();
    assert.deepEqual(await storedRows(), HOSTS.replace("gold", "tin").split("\n").slice(1, -1));
  });

  async function goToPrices() {
    await cluster.call("POST", `${table}-prices/replace`, "sku,price\nsku-1,9.00\n");
    await page.goto(`${cluster.url}/#/tenants/acme/${name}-prices`);
    await cell("9.00").waitFor();
  }

  it("undoes the edit in sight, and not one of another table that was saved after it", async () => {
    await openTable();
    const release = await holdBack(new RegExp(`/${name}/edits$`));
    await cell("gold").click();
    await press(..."tin", "Enter");
    await goToPrices();
    await cell("9.00").click();
    await press(..."typo", "Enter");
    await see("Saved as version 2");
    release();
    await see(`${name}: Saved as version 2`);
    await press("Control+z");
    await cell("9.00").waitFor();
    assert.equal((await storedRow("web-1")).tier, "tin");
  });

  it("offers no Undo for a deletion whose rows the user has left", async () => {
    await openTable();
    const release = await holdBack(EDITS);
    await cell("gold").click();
    await press("Delete");
    await button("Delete").click();
    await tab("History");
    await button("Restore by number").waitFor();
    release();
    await see("Deleted in version 2");
    assert.equal(await button("Undo").count(), 0);
  });

  it("names the table in a question that comes up in another", async () => {
    await openTable();
    await typeInto("gold", "tin");
    await colleagueSets("web-1", { tier: "theirs" });
    const release = await holdBack(/\/row\?key=web-1&/);
    await press("Enter");
    await goToPrices();
    release();
    await see("Someone changed this cell");
    assert.match(await page.getByRole("dialog").innerText(), new RegExp(`acme/${name}\\n`));
    await button("Keep theirs").click();
  });

  it("takes no Enter in another table as the answer to a restore that was slow to ask", async () => {
    await openTable();
    await colleagueSets("web-1", { tier: "theirs" });
    await tab("History");
    await button("Restore version 1").waitFor();
    const release = await holdBack(new RegExp(`/tables/${name}$`));
    await button("Restore version 1").click();
    await goToPrices();
    await typeInto("9.00", "9.50");
    release();
    await page.waitForResponse(new RegExp(`/tables/${name}-prices$`));
    await page.waitForResponse(new RegExp(`/tables/${name}-prices$`));
    await press("Enter");
    await see(/(Saved|Restored).* as version/);
    assert.equal((await storedRow("web-1")).tier, "theirs");
  });

  it("labels a new row's fields once the columns above them have changed", async () => {
    await openTable();
    await button("Add row").click();
    await press(..."web-4", "Tab");
    await page.route(new RegExp(`/tables/${name}$`), (route) => route.abort());
    await cluster.call("DELETE", table);
    await cluster.call("POST", `${table}/replace`, "host,tier,team\nweb-1,tin,core\n");
    await page.unrouteAll({ behavior: "wait" });
    await cell("tin").waitFor();
    assert.match(await page.locator(".grid thead").innerText(), /tier\s+team/);
    assert.deepEqual(await page.locator(".draft small:visible").allInnerTexts(), ["host", "team", "tier"]);
    await press(..."ops", "Tab", ..."tin", "Enter");
    await see("Added in version 4");
    assert.deepEqual(await storedRow("web-4"), { host: "web-4", team: "ops", tier: "tin" });
    assert.equal(await page.locator(".draft small:visible").count(), 0);
  });

  it("takes no keys that were meant for cells as the answer to a question", async () => {
    await openTable();
    await cell("core").first().dblclick();
    await colleagueSets("web-1", { team: "theirs" });
    await press(..."ops", "Tab");
    await see("Someone changed this cell");
    await press(..."Paris", "Tab", ..."New", "Space", ..."York", "Tab", "x", "Enter");
    await button("Keep theirs").click({ timeout: 10_000 });
    assert.equal((await storedRows())[0], "web-1,theirs,gold");
  });

  for (const [answer, clickCount] of /** @type {const} */ ([
    ["Save mine", 1],
    ["Keep theirs", 1],
    ["Save mine", 2],
    ["Keep theirs", 2],
  ])) {
    it(`goes on with a value at its caret after ${clickCount} clicks on “${answer}”`, async () => {
      await openTable();
      await cell("core").first().dblclick();
      await colleagueSets("web-1", { team: "theirs" });
      const release = await holdBack(/\/row\?key=web-1&/);
      await press(..."ops", "Tab", ..."120", "ArrowLeft");
      release();
      await button(answer).click({ clickCount });
      await press(...".5", "Enter");
      await page.locator("td:not(.saving, .editing)", { hasText: /^12/ }).waitFor();
      assert.equal((await storedRow("web-1")).tier, "12.50");
    });
  }

  it("goes on with the next new row's key after a click on a question's answer", async () => {
    await openTable();
    const release = await holdBack(/\/row\?key=web-1&/);
    await press("n", ..."web-1", "Enter", ..."db");
    release();
    await page.locator("dialog").getByRole("button", { name: "Cancel" }).click();
    await press(..."-7", "Tab", "x", "Enter");
    await see("Added in version 2");
    assert.equal((await storedRows())[0], "db-7,x,");
  });

  it("runs no shortcut for a value whose row left the list while a question was open", async () => {
    await openTable(TEAMS);
    await cell("ann").dblclick();
    await colleagueSets("db1", { owner: "theirs" });
    const release = await holdBack(/\/row\?key=db1&/);
    await press(..."zoe", "Enter", "ArrowDown");
    release();
    await see("Someone changed this cell");
    await cluster.call("DELETE", `${table}/rows/db2`);
    await page.locator("td", { hasText: "bob" }).waitFor({ state: "detached" });
    await button("Keep theirs").click();
    await page.locator("dialog").waitFor({ state: "detached" });
    await press(..."nina", "Enter");
    await see(/has left the list|Added in version/);
    assert.deepEqual(await storedRows(), ["db1,paymnets,theirs", "db3,paymnets,cy"]);
  });

  it("adds rows that are typed one after another, however late each is saved", async () => {
    await openTable();
    await button("Add row").click();
    const release = await holdBack(EDITS);
    await press("a", "Tab", "1", "Enter", "b", "Tab", "2", "Enter");
    await button("Add row").click();
    await press("c", "Tab");
    release();
    await cell("a").waitFor();
    await press("3", "Enter");
    await see("Added in version 4");
    await press("d", "Tab", "4", "Enter");
    await see("Added in version 5");
    assert.deepEqual((await storedRows()).slice(0, 4), ["a,1,", "b,2,", "c,3,", "d,4,"]);
  });

  it("saves no part of a value that is begun before the row that was looked for has come", async () => {
    await openTable(numberedRows(2500));
    await page.getByRole("gridcell").nth(1).click();
    const release = await holdBack(/\/lookup$/);
    await page.getByLabel("Find").fill("k7");
    await press("Enter", "p", "Backspace", "ArrowRight");
    release();
    await page.getByText("1 row", { exact: true }).waitFor();
    await press(..."ayments", "Enter");
    await see(/Saved as|Nothing was saved/);
    assert.equal((await storedRow("k7")).value, "v7");
  });

  for (const key of ["End", "Home", "PageDown", "F2", "Enter", "Delete"]) {
    it(`saves no value after ${key} was pressed before the row that was looked for had come`, async () => {
      await openTable(numberedRows(2500));
      await page.getByRole("gridcell").nth(1).click();
      const release = await holdBack(/\/lookup$/);
      await press("Escape", "/", "k", "7", "Enter", key);
      release();
      await page.getByText("1 row", { exact: true }).waitFor();
      await page.locator("td:focus").or(page.getByText("Nothing was saved")).waitFor();
      await press(..."mine", "Enter");
      await see(/Saved as|Choose (a cell|another)/);
      assert.equal(await page.locator("td:focus").count(), 0);
      assert.equal((await storedRow("k7")).value, "v7");
    });
  }

  it("leaves Find as it is typed when a row that was added earlier arrives", async () => {
    await openTable();
    const release = await holdBack(EDITS);
    await press("n", ..."a-2", "Enter", "Escape", "/", ..."web-");
    release();
    await see("Added in version 2");
    await press("2");
    assert.equal(await page.getByLabel("Find").inputValue(), "web-2");
    await page.getByText("1 row", { exact: true }).waitFor();
    await press("Enter", "End", ..."mine", "Enter");
    await see("Saved as version 3");
    assert.deepEqual(await storedRows(), ["a-2,,", "web-1,core,gold", "web-2,core,mine", "web-3,search,bronze"]);
  });

  it("leaves the selected cell where it is when a deletion's undo arrives", async () => {
    await openTable();
    await cell("gold").click();
    await press("Delete");
    await button("Delete").click();
    await see("Deleted in version 2");
    await cell("bronze").click();
    await press("Control+z");
    await see("in version 3");
    await press(..."mine", "Enter");
    await see("Saved as version 4");
    assert.deepEqual(await storedRows(), ["web-1,core,gold", "web-2,core,silver", "web-3,search,mine"]);
  });

  it("takes a whole value straight after Enter in Find, once the row is in sight", async () => {
    await openTable(numberedRows(2500));
    await page.getByRole("gridcell").nth(1).click();
    await page.getByLabel("Find").fill("k7");
    await page.getByText("1 row", { exact: true }).waitFor();
    const release = await holdBack(/\/lookup$/);
    await press("Enter", "p");
    release();
    await page.locator("td:focus, td textarea:focus").waitFor();
    await press(..."ayments", "Enter");
    await see("Saved as version 2");
    assert.equal((await storedRow("k7")).value, "payments");
  });

  it("deletes no row for the keys that clear and fill a spreadsheet's cells", async () => {
    await openTable();
    for (const keys of [
      ["x", "Tab", "Tab"],
      ["Tab", "Delete", "Tab"],
      ["x", "Tab"],
    ]) {
      await cell("silver").click();
      await press("Delete", ...keys, "Enter");
      assert.equal(await page.locator("dialog[open]").count(), 1);
      await button("Cancel").click();
    }
    assert.deepEqual(await storedRows(), HOSTS.split("\n").slice(1, -1));
  });

  it("drops the line break that ends a cell pasted from a spreadsheet, but not one pasted among lines", async () => {
    await openTable('host,team,note\nweb-1,core,"a\nb"\n');
    await cell("core").dblclick();
    await paste("ops\r\n");
    await press("Tab", "Enter", "Control+Home");
    await paste("first\n");
    await press("Enter");
    await see("Saved as version 3");
    assert.deepEqual(await storedRow("web-1"), { host: "web-1", team: "ops", note: "first\na\nb" });
  });

  it("leaves a cell as it is after Space and a click elsewhere", async () => {
    await openTable();
    await cell("gold").click();
    await press("Space");
    await cell("bronze").click();
    await press("Space", "Enter");
    await see("Saved as version");
    assert.deepEqual(await storedRows(), ["web-1,core,gold", "web-2,core,silver", "web-3,search, "]);
  });

  it("says that a row stays away if its deletion is undone after a file has dropped it", async () => {
    await openTable();
    await cell("gold").click();
    await press("Delete");
    await button("Delete").click();
    await see("Deleted in version 2");
    await cluster.call("POST", `${table}/replace`, HOSTS.replace("web-1,core,gold\n", ""));
    await press("Control+z");
    await see("in version 4");
    assert.equal((await storedRows()).length, 2);
    assert.match(await page.locator(".toast").innerText(), /the last file lacks this row/);
  });

  it("says that a column is gone if it is renamed under an edit", async () => {
    await openTable();
    await typeInto("gold", "mine");
    await cluster.call("POST", `${table}/replace?rename=tier:level`, HOSTS.replace("tier", "level"));
    await colleagueSets("web-2", { level: "seen" });
    await see("version 3");
    await press("Enter");
    await see("Couldn't save “mine”. The column tier was renamed or removed");
  });
}
