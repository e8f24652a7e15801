// Names that pass to other columns while their user is at work. A write meets the column that they saw, or is refused.

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  button,
  cell,
  cluster,
  colleagueSets,
  EDITS,
  holdBack,
  justBefore,
  name,
  openTable,
  page,
  press,
  see,
  storedRows,
  tab,
  table,
  typeInto,
} from "./browser.js";

const CONTACTS = "id,phone,fax,city\n1,111,911,Oslo\n2,,,Rome\n3,333,933,Bern\n";
const UNTOUCHED = CONTACTS.split("\n").slice(1, -1);
const REFUSAL = /The column (phone|fax) was renamed or removed meanwhile/;

const changeColumns = (/** @type {object} */ change) => cluster.call("POST", `${table}/columns`, change);
const swap = () => changeColumns({ rename: { phone: "fax", fax: "phone" } });
const described = () => cluster.call("GET", table);

async function typeIntoEmptyPhone() {
  await cell("Rome").click();
  await press("ArrowLeft", "ArrowLeft", ..."222");
}

async function mergeBeforeEachEdit() {
  let merges = 0;
  await page.route(EDITS, async (route) => {
    await cluster.call("POST", `${table}/merge`, `id,phone,fax,city\n3,${++merges},933,Bern\n`);
    await route.continue();
  });
}

/** As in a cluster whose upgrade is unfinished. */
const hideColumnsTag = () =>
  page.route(new RegExp(`/v1/.*/${name}$`), async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, json: { ...(await response.json()), columns_tag: undefined } });
  });

async function assertRefused(rows = UNTOUCHED) {
  await see(REFUSAL);
  assert.deepEqual(await storedRows(), rows);
}

/** @param {string} label of a button on the Settings tab */
async function openSetting(label) {
  await openTable(CONTACTS);
  await tab("Settings");
  await button(label).click();
}

/** @param {...object} changes the first of which is undone */
async function openUndo(...changes) {
  await openTable(CONTACTS);
  for (const change of changes) await changeColumns(change);
  await tab("History");
  await button("Undo version 2").click();
}

export function swaps() {
  it("saves no cell that was typed before a swap", async () => {
    await openTable(CONTACTS);
    await typeIntoEmptyPhone();
    await swap();
    await press("Enter");
    await assertRefused();
  });

  it("saves no cell if a swap comes between its check and its write, though the row looks the same", async () => {
    await openTable(CONTACTS);
    await justBefore(EDITS, swap);
    await typeIntoEmptyPhone();
    await press("Enter");
    await assertRefused();
  });

  it("saves a cell though a feed merges another row before each try", async () => {
    await openTable(CONTACTS);
    await mergeBeforeEachEdit();
    await typeIntoEmptyPhone();
    await press("Enter");
    await see(/Saved|The table keeps changing/);
    assert.ok((await storedRows()).includes("2,222,,Rome"));
  });

  it("adds and deletes a row though a feed merges another before each try", async () => {
    await openTable(CONTACTS);
    await mergeBeforeEachEdit();
    await button("Add row").click();
    await press("4", "Enter");
    await see("Added in version 3");
    await cell("Oslo").click();
    await press("Delete");
    await button("Delete").click();
    await see("Deleted in version 5");
  });

  it("asks if a merge changes the very cell between its check and its write", async () => {
    await openTable(CONTACTS);
    await justBefore(EDITS, () => cluster.call("POST", `${table}/merge`, "id,phone,fax,city\n2,feed,,Rome\n"));
    await typeIntoEmptyPhone();
    await press("Enter");
    await see("Someone changed this cell");
    assert.equal((await storedRows())[1], "2,feed,,Rome");
  });

  it("saves no cell across a swap on the way while the upgrade is unfinished", async () => {
    await hideColumnsTag();
    await openTable(CONTACTS);
    await justBefore(EDITS, swap);
    await typeIntoEmptyPhone();
    await press("Enter");
    await assertRefused();
  });

  it("saves no cell after a file has swapped the names", async () => {
    await openTable(CONTACTS);
    await typeIntoEmptyPhone();
    await cluster.call(
      "POST",
      `${table}/replace?rename=phone:fax&rename=fax:phone&allow_schema_change=true`,
      CONTACTS.replace("phone,fax", "fax,phone"),
    );
    await press("Enter");
    await assertRefused();
  });

  it("saves no cell after a swap that a purge has taken out of the history", async () => {
    await openTable(CONTACTS);
    await typeIntoEmptyPhone();
    await swap();
    await cluster.call("POST", `${table}/purge`);
    await press("Enter");
    await assertRefused();
  });

  it("blames no colleague for a swap, and has no “Save mine” outlast one", async () => {
    await openTable(CONTACTS);
    await typeInto("333", "mine");
    await colleagueSets("3", { phone: "933" });
    await press("Enter");
    await see("Someone changed this cell");
    await swap();
    await button("Save mine").click();
    await assertRefused([...UNTOUCHED.slice(0, 2), "3,933,933,Bern"]);
  });

  it("saves a cell across changes of other columns, a file and a merge, and after a swap that it has shown", async () => {
    await openTable(CONTACTS);
    await typeInto("Oslo", "Bonn");
    await cluster.call("POST", `${table}/replace`, CONTACTS.replace("Bern", "Genf"));
    await swap();
    await justBefore(EDITS, () => cluster.call("POST", `${table}/merge`, "id,fax,phone,city\n4,,,Wien\n"));
    await press("Enter");
    await see("Saved as version 5");
    await typeInto("111", "mine");
    await press("Enter");
    await see("Saved as version 6");
    assert.equal((await storedRows())[0], "1,mine,911,Bonn");
  });

  it("asks only once though a merge comes while it asks", async () => {
    await openTable(CONTACTS);
    await button("Add row").click();
    await press("1", "Enter");
    await see("That key already has a row");
    await cluster.call("POST", `${table}/merge`, "id,phone,fax,city\n4,,,Wien\n");
    await button("Replace it").click();
    await see("Added in version 3");
  });

  it("adds no row that was typed before a swap, and keeps its text", async () => {
    await openTable(CONTACTS);
    await button("Add row").click();
    await press("4", "Tab", ..."444", "Tab", ..."944");
    await swap();
    await button("Add").click();
    await assertRefused();
    assert.equal(await page.getByLabel("New phone").inputValue(), "444");
  });

  it("adds a row that was typed for an earlier column of that name only once its user has been told", async () => {
    await openTable(CONTACTS);
    await button("Add row").click();
    await press("4");
    await changeColumns({ remove: ["city"], add: ["city"] });
    await button("Add").click();
    await see("The column city was renamed or removed meanwhile");
    await page.locator(".draft:not([aria-busy])").waitFor();
    await button("Add").click();
    await see("Added in version 3");
  });

  it("saves no cell after the restore of a dropped table has taken a swap back", async () => {
    await openTable(CONTACTS);
    await swap();
    await colleagueSets("2", { city: "Roma" });
    await cell("Roma").waitFor();
    await typeInto("111", "mine");
    await cluster.call("DELETE", table);
    await cluster.call("POST", `${table}/restore`, { version: 1 });
    await press("Enter");
    await assertRefused();
  });

  it("undoes no edit across a swap", async () => {
    await openTable(CONTACTS);
    await typeInto("111", "911");
    await press("Enter");
    await see("Saved as version 2");
    await swap();
    await press("Control+z");
    await assertRefused(["1,911,911,Oslo", ...UNTOUCHED.slice(1)]);
  });

  it("undoes no deletion across a swap", async () => {
    await openTable(CONTACTS);
    await colleagueSets("3", { phone: "334" });
    await cell("334").click();
    await press("Delete");
    await button("Delete").click();
    await see("Deleted in version 3");
    await swap();
    await press("Control+z");
    await assertRefused(UNTOUCHED.slice(0, 2));
  });

  it("saves no cell in a tab that hasn't heard of a swap, as in the background", async () => {
    await openTable(CONTACTS);
    const release = await holdBack(new RegExp(`/${name}$`));
    await swap();
    await typeIntoEmptyPhone();
    await press("Enter");
    release();
    await assertRefused();
  });

  for (const [label, accept, fill] of /** @type {[string, string, () => Promise<unknown>][]} */ ([
    ["Remove fax", "Remove it", async () => {}],
    ["Rename fax", "Rename it", () => page.getByLabel("New name").fill("telefax")],
    ["Change the rule for fax", "Save the rule", () => page.getByLabel("Must not be empty").check()],
  ])) {
    const beforeItsWrite = (/** @type {() => Promise<unknown>} */ step) =>
      justBefore(new RegExp(`/${name}(/columns)?$`), step);

    for (const [when, arrange] of Object.entries({
      "it was opened before a swap": swap,
      "a swap overtakes it on its way": () => beforeItsWrite(swap),
    })) {
      it(`refuses “${label}” if ${when}`, async () => {
        await openSetting(label);
        await fill();
        await arrange();
        await button(accept).click();
        await assertRefused();
        const { columns, rules } = await described();
        assert.deepEqual([columns, rules], [["id", "fax", "phone", "city"], {}]);
      });
    }

    it(`saves “${label}” though the rename of another column overtakes it`, async () => {
      await openSetting(label);
      await fill();
      await beforeItsWrite(() => changeColumns({ rename: { city: "town" } }));
      await button(accept).click();
      await see(/Removed fax|Renamed fax|Rule saved/);
      const { columns, rules } = await described();
      assert.deepEqual([columns.at(-1), columns.includes("fax") && !rules.fax], ["town", false]);
    });
  }

  it("offers to undo a removal that a swap has overtaken while the upgrade is unfinished", async () => {
    await hideColumnsTag();
    await openSetting("Remove fax");
    await justBefore(/\/columns$/, swap);
    await button("Remove it").click();
    await see("may have met another column than you meant");
    await button("Undo it").click();
    await see("Undone, as version 4");
    assert.deepEqual(await storedRows(), UNTOUCHED);
  });

  it("says that the undo of a rename takes a later one back too", async () => {
    await openUndo({ rename: { fax: "telefax" } }, { rename: { telefax: "pager" } });
    await see("The column pager is called fax again, so its later renaming is taken back too.");
    await button("Undo it").click();
    await see("Undone");
    assert.deepEqual((await described()).columns, ["id", "phone", "fax", "city"]);
    await button("Undo version 4").waitFor();
    assert.equal(await button("Undo version 2").count(), 0);
  });

  it("says that the undo of a removal renames a newer column", async () => {
    await openUndo({ remove: ["fax"] }, { add: ["fax"] });
    await see("The column that is now called fax is renamed, and its name gets “added since”.");
    await button("Undo it").click();
    await see("Undone");
    assert.deepEqual((await described()).columns, ["id", "phone", "fax", "city", "fax (added since)"]);
  });

  it("undoes a change of columns only as its dialog says", async () => {
    await openUndo({ remove: ["fax"] });
    await see("The column fax comes back");
    await changeColumns({ add: ["fax"] });
    await button("Undo it").click();
    await see("The columns have changed meanwhile");
    assert.equal((await described()).version, 3);
  });

  it("says that an added column stays once it is filled", async () => {
    await openUndo({ add: ["mail"] });
    await see("The column mail is removed. If an edit or a merge may have filled it since, the undo is refused.");
    await colleagueSets("1", { mail: "a@b" });
    await button("Undo it").click();
    await page.locator("dialog .note.bad").waitFor();
    assert.equal((await storedRows())[0], "1,111,911,Oslo,a@b");
  });
}
