// What leaving would cut short: work under way, and text that was typed but not saved.

import { confirm } from "./dialogs.js";
import { element } from "./dom.js";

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

/**
 * Has the user asked before they leave, while the element is on the page and holds typed text.
 * @param {HTMLElement} holder which is `ariaBusy` while a save of its text is under way
 * @param {() => boolean} isUnsaved
 * @returns {() => void} to call when something other than typing changes the answer
 */
export function guardTyping(holder, isUnsaved) {
  const mark = () => holder.classList.toggle("unsaved", isUnsaved());
  holder.addEventListener("input", mark);
  return mark;
}

const hasUnsavedText = () => document.querySelector(".unsaved") !== null;

/** Whether the view may be replaced. Work under way carries on elsewhere in the page. */
export async function mayLeaveView() {
  if (document.querySelector(".unsaved[aria-busy]")) return mayLeaveSave();
  const question = { title: "Discard what you typed?", accept: "Discard", decline: "Keep editing" };
  const text = element("p", {}, "It isn't saved yet.");
  return !hasUnsavedText() || confirm({ ...question, danger: true, unasked: true }, text);
}

function mayLeaveSave() {
  const question = { title: "Leave while it is being saved?", accept: "Leave", decline: "Stay" };
  const text = "Leaving doesn't take back what you have sent. Anything that you typed but didn't send is discarded.";
  return confirm({ ...question, danger: true, unasked: true }, element("p", {}, text));
}

export async function mayLeavePage() {
  const question = { title: "Something is still being sent", accept: "Stop it", decline: "Wait" };
  const text = element("p", {}, "An edit or an upload that hasn't committed may be lost.");
  return (await mayLeaveView()) && (unfinished === 0 || confirm({ ...question, danger: true, unasked: true }, text));
}

/** Nothing may keep a session that has ended on screen. */
export function leaveFreely() {
  free = true;
}

addEventListener("beforeunload", (event) => {
  if (!free && (unfinished > 0 || hasUnsavedText())) event.preventDefault();
});
