// What leaving would cut short: work under way, and text that was typed but not saved.

import { confirm } from "./dialogs.js";
import { paragraph } from "./dom.js";
import { app } from "./store.js";

let unfinished = 0;
let free = false;

/**
 * Makes the browser ask before the page is closed, until the work has ended.
 * @template Result
 * @param {Promise<Result>} work
 */
export function guardAgainstLeaving(work) {
  unfinished++;
  return work.finally(() => unfinished--);
}

export const hasWorkUnderWay = () => unfinished > 0;

const QUESTIONS = {
  unsaved: ["Discard what you typed?", "Discard", "Keep editing", "It isn't saved yet."],
  saving: [
    "Leave while it is being saved?",
    "Leave",
    "Stay",
    "Leaving doesn't take back what you have sent. Anything that you typed but didn't send is discarded.",
  ],
  sending: [
    "Something is still being sent",
    "Stop it",
    "Wait",
    "An edit or an upload that isn't saved yet may be lost.",
  ],
};

/** @param {string[]} question */
function ask([title, accept, decline, text]) {
  return confirm({ title, accept, decline, danger: true, wary: true }, () => paragraph(text));
}

/** Whether the view may be replaced. Work under way carries on elsewhere in the page. */
export async function mayLeaveView() {
  const typing = app.view?.typing?.();
  return !typing || ask(QUESTIONS[typing]);
}

export async function mayLeavePage() {
  return (await mayLeaveView()) && (unfinished === 0 || ask(QUESTIONS.sending));
}

/** Nothing may keep a session that has ended on screen. */
export function leaveFreely() {
  free = true;
}

addEventListener("beforeunload", (event) => {
  if (!free && (unfinished > 0 || app.view?.typing?.())) event.preventDefault();
});
