// The dialog that gives a table one more column.

import { confirm } from "./dialogs.js";
import { paragraph } from "./dom.js";
import { field, input } from "./forms.js";
import { state } from "./store.js";
import { toast } from "./toasts.js";

/** @param {import("./table.js").Table} table */
export async function addColumn(table) {
  const typed = state({ name: "" });
  const action = () => table.commit("POST", "/columns", { body: { add: [typed.name.trim()] } });
  const isAdded = await confirm({ title: "Add a column", table, accept: "Add it", action }, () => [
    field("Name", input(typed, "name", { required: true })),
    paragraph("Its cells start empty. Every file from now on must have it too, so tell whoever sends them."),
  ]);
  if (isAdded) {
    toast(`Added ${typed.name.trim()}`);
    await table.refresh();
  }
}
