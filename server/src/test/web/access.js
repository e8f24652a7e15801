// Tokens, and the ends of a session.

import assert from "node:assert/strict";
import { it } from "node:test";
import {
  browser,
  button,
  cell,
  cluster,
  EDITS,
  HOSTS,
  name,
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

export function access() {
  const stored = () => page.evaluate(() => JSON.stringify([{ ...sessionStorage }, { ...localStorage }]));

  it("issues, lists and revokes tokens, and shows a token's name as the author", async () => {
    await visit("#/tenants/acme", cluster.adminToken);
    await tab("Tokens");
    await button("New token").click();
    await page.getByLabel("Name").fill("<b>nightly</b> job");
    await button("Issue").click();
    const secret = await page.getByRole("dialog", { name: "Copy the token now" }).getByLabel("Token").inputValue();
    await button("Copy").click();
    await page.context().grantPermissions(["clipboard-read"]);
    assert.equal(await page.evaluate(() => navigator.clipboard.readText()), secret);
    await button("Close").click();
    await page.getByRole("row", { name: /<b>nightly<\/b> job write/ }).waitFor();
    const upload = () =>
      fetch(`${cluster.url}${table}/replace`, {
        method: "POST",
        headers: { Authorization: `Bearer ${secret}` },
        body: HOSTS,
      });
    assert.equal((await upload()).status, 200);

    await tab("All tokens");
    await page.getByRole("row", { name: /job acme write/ }).waitFor();
    await button("Revoke <b>nightly</b> job").click();
    await button("Revoke it").click();
    await button("Revoke <b>nightly</b> job").waitFor({ state: "detached" });
    assert.equal((await upload()).status, 401);
    await visit(`#/tenants/acme/${name}/history`, cluster.adminToken);
    await page.getByRole("row", { name: /<b>nightly<\/b> job/ }).waitFor();
  });

  it("lets a manager issue a token for one table, which edits rows and is offered nothing else", async () => {
    await cluster.call("POST", `${table}/replace`, HOSTS);
    const manager = await cluster.call("POST", `${TENANT}/tokens`, { access: "manage" });
    await visit("#/tenants/acme", manager.token);
    await tab("Tokens");
    await button("New token").click();
    await page.getByLabel("Name").fill("helpdesk");
    await page.getByLabel("Access").selectOption("edit");
    await page.getByRole("textbox", { name: "Tables" }).fill(name);
    await page.getByLabel("Expires").selectOption("86400");
    await button("Issue").click();
    const secret = await page.getByRole("dialog", { name: "Copy the token now" }).getByLabel("Token").inputValue();
    await button("Close").click();
    await page.getByRole("row", { name: new RegExp(`helpdesk edit ${name}`) }).waitFor();

    await visit(`#/tenants/acme/${name}`, secret);
    await typeInto("gold", "silver");
    await page.keyboard.press("Enter");
    await see("Saved");
    assert.equal((await storedRows())[0], "web-1,core,silver");
    assert.equal(await page.getByRole("link", { name: "Settings" }).count(), 0);
  });

  it("revokes the tokens that a manager made, unless told to keep them", async () => {
    for (const keeps of [true, false]) {
      const manager = await cluster.call("POST", `${TENANT}/tokens`, { access: "manage", name: `boss ${keeps}` });
      const as = (/** @type {string} */ token) => ({ Authorization: `Bearer ${token}` });
      const order = { method: "POST", headers: as(manager.token), body: '{"access":"read"}' };
      const made = await (await fetch(`${cluster.url}${TENANT}/tokens`, order)).json();
      if (keeps) await visit("#/tenants/acme", cluster.adminToken).then(() => tab("Tokens"));
      else await page.reload();
      await button(`Revoke boss ${keeps}`).click();
      await page.getByLabel("Keep the tokens that it made").setChecked(keeps);
      await button("Revoke it").click();
      await see(`Revoked boss ${keeps}`);
      assert.equal((await fetch(`${cluster.url}/v1/whoami`, { headers: as(made.token) })).status, keeps ? 200 : 401);
    }
  });

  it("signs every tab out at once, even one with typed text, and starts the next user afresh", async () => {
    await openTable();
    const other = await page.context().newPage();
    await other.goto(`${cluster.url}/#/tenants/acme/${name}`);
    await other.getByLabel("Token").fill(writeToken);
    await other.keyboard.press("Enter");
    await other.getByRole("gridcell").first().waitFor();
    await typeInto("gold", "too late");
    await other.getByRole("button", { name: "Sign out" }).click();
    await see("You signed out in another tab.");
    await other.close();
    assert.doesNotMatch(await stored(), /token/);
    await signIn(writeToken);
    await page.getByRole("heading", { name: "Tables" }).waitFor();
    assert.equal((await storedRows())[0], "web-1,core,gold");
  });

  it("signs out a tab that slept through the signing out", async () => {
    await openTable();
    // A tab gets no event for its own change of the storage, as a sleeping one gets none for another's.
    await page.evaluate(() => localStorage.removeItem("almanac.visit"));
    await page.reload();
    await button("Sign in").waitFor();
  });

  it("takes the rows off the screen when its token is revoked, and forgets that token", async () => {
    const { id, token } = await cluster.call("POST", `${TENANT}/tokens`, { access: "write" });
    await cluster.call("POST", `${table}/replace`, HOSTS);
    await page.goto(`${cluster.url}/#/tenants/acme/${name}`);
    await page.evaluate(() => sessionStorage.removeItem("almanac.token"));
    await page.reload();
    await page.getByLabel("Stay signed in").check();
    await signIn(token);
    await cell("gold").waitFor();
    await cluster.call("DELETE", `${TENANT}/tokens/${id}`);
    await see("no longer takes your token");
    assert.equal(await page.getByRole("gridcell").count(), 0);
    assert.ok(!(await stored()).includes(token));
    assert.equal(await page.getByText("cut short").count(), 0);
  });

  it("says that an edit's outcome isn't known if its token is revoked before the reply", async () => {
    const { id, token } = await cluster.call("POST", `${TENANT}/tokens`, { access: "write" });
    await openTable(HOSTS, token);
    await page.route(
      EDITS,
      async (route) => {
        await route.fetch();
        await cluster.call("DELETE", `${TENANT}/tokens/${id}`);
        await route.abort();
      },
      { times: 1 },
    );
    await typeInto("gold", "tin");
    await press("Enter");
    await see("no longer takes your token");
    assert.ok((await storedRows()).includes("web-1,core,tin"));
    assert.match(await page.locator("main").innerText(), /cut short. It isn't known whether/);
  });

  it("purges a table and deletes a tenant, once their names are typed", async () => {
    await cluster.call("PUT", "/v1/tenants/leaver");
    const path = "/v1/tenants/leaver/tables/t";
    await cluster.call("POST", `${path}/replace`, HOSTS);
    await cluster.call("DELETE", `${path}/rows/web-1`);
    await visit("#/tenants/leaver/t/settings", cluster.adminToken);
    await button("Purge history").click();
    await press("x", "Enter");
    await see("That isn't its name.");
    await press("Backspace", "t", "Enter");
    await see("Purged.");
    assert.ok((await cluster.call("GET", path)).oldest_version >= 2);
    await page.getByRole("link", { name: "leaver" }).click();
    await button("Delete tenant").click();
    await press(..."leaver", "Enter");
    await see("Deleted leaver");
    await page.getByRole("link", { name: "acme" }).waitFor();
    assert.equal(await page.getByRole("link", { name: "leaver" }).count(), 0);
  });

  it("asks for no token behind a proxy that adds one", async (test) => {
    await cluster.call("POST", `${table}/replace`, HOSTS);
    const proxied = await browser.newPage();
    test.after(() => proxied.close());
    await proxied.route(/\/v1\//, (route) =>
      route.continue({ headers: { authorization: `Bearer ${writeToken}`, ...route.request().headers() } }),
    );
    await proxied.goto(`${cluster.url}/#/tenants/acme/${name}`);
    await proxied.getByLabel("Token").or(proxied.getByLabel("Find")).waitFor();
    assert.equal(await proxied.getByRole("button", { name: /^Sign/ }).count(), 0);
    await proxied.getByRole("gridcell", { name: "gold" }).dblclick();
    await proxied.keyboard.type("tin\n");
    await proxied.getByText("Saved as version 2").waitFor();
  });

  it("takes a deleted tenant's name only once it is told to", async () => {
    await cluster.call("PUT", "/v1/tenants/resting");
    await cluster.call("DELETE", "/v1/tenants/resting");
    await visit("#/", cluster.adminToken);
    await button("New tenant").click();
    await page.getByLabel("Name", { exact: true }).fill("resting");
    await button("Create").click();
    await page.getByLabel("Use the name anyway").check();
    await button("Create").click();
    await see("No tables yet");
    await cluster.call("GET", "/v1/tenants/resting");
  });

  it("writes nothing into a tenant that was made again after it had opened the first", async () => {
    const tenant = "/v1/tenants/twice";
    const make = () =>
      cluster
        .call("PUT", `${tenant}?reuse_name=true`)
        .then(() => cluster.call("POST", `${tenant}/tables/t/replace`, HOSTS));
    await make();
    await visit("#/tenants/twice/t/settings", cluster.adminToken);
    await button("Drop table").click();
    await cluster.call("DELETE", tenant);
    await make();
    await press("t", "Enter");
    await see(/was deleted, or made again|^dropped$/);
    assert.equal((await cluster.call("GET", `${tenant}/tables`)).tables.length, 1);
  });
}
