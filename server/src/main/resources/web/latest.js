// State that is read from the cluster. Only the answer to the latest question gets in, in whatever order the replies come.

import { State } from "./store.js";

/** @template Value */
export class Latest extends State {
  /** @type {Value | undefined} it stays while the next one loads, and if that fails */
  value = undefined;
  /** @type {unknown} */
  failure = null;
  isLoading = false;

  #question = new AbortController();
  #answered = Promise.resolve();
  #onValue;

  /** @param {(value: Value) => void} [onValue] */
  constructor(onValue) {
    super();
    this.#onValue = onValue;
  }

  /**
   * Never fails. It ends once this question has its answer, or else the one that took its place.
   * @param {(outdated: AbortSignal) => Promise<Value>} read changes no state itself
   */
  async load(read) {
    this.#question.abort();
    this.#question = new AbortController();
    const { signal } = this.#question;
    this.isLoading = true;
    this.#answered = Promise.allSettled([read(signal)]).then(([answer]) => {
      if (signal.aborted) return;
      this.isLoading = false;
      this.failure = answer.status === "rejected" ? answer.reason : null;
      if (answer.status === "rejected") return;
      this.value = answer.value;
      this.#onValue?.(answer.value);
    });
    while (this.isLoading) await this.#answered;
  }
}

/**
 * @template Page
 * @typedef {{page: Page, cursors: (string | null)[]}} Turned
 */

/**
 * A listing, a page at a time.
 * @template {{next_cursor: string | null}} Page
 * @extends {Latest<Turned<Page>>}
 */
export class Paged extends Latest {
  #read;

  /** @param {(cursor: string | null, earlier?: Page) => Promise<Page>} read gets the page in sight, unless it reads the first */
  constructor(read) {
    super();
    this.#read = read;
    this.restart();
  }

  get page() {
    return this.value?.page;
  }

  restart() {
    return this.#turnTo([null]);
  }

  /** @param {number} step 1 or -1 */
  mayTurn(step) {
    const { value } = this;
    return !this.isLoading && !!value && (step < 0 ? value.cursors.length > 1 : value.page.next_cursor !== null);
  }

  /** @param {number} step 1 or -1 */
  turn(step) {
    if (!this.value) return;
    const { page, cursors } = this.value;
    this.#turnTo(step < 0 ? cursors.slice(0, -1) : [...cursors, page.next_cursor]);
  }

  /** @param {(string | null)[]} cursors of the pages up to the wanted one */
  #turnTo(cursors) {
    const cursor = cursors.at(-1) ?? null;
    return this.load(async () => ({ page: await this.#read(cursor, cursor ? this.page : undefined), cursors }));
  }
}
