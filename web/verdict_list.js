// A list of blocks that is read a page at a time, and says how far it has got.

import {causeOf} from './api.js';
import {html, note, show} from './dom.js';
import {counted} from './format.js';

export const PAGE = 10;
const READS_PER_PRESS = 5; // A read may search for a second and find nothing.

/**
 * @typedef {object} Listing
 * @property {(place?: string) => Promise<VerdictsAnswer>} read
 * @property {(answer: VerdictsAnswer) => string | undefined} next Where to go on, if anywhere.
 * @property {(answer: VerdictsAnswer) => HTMLElement[]} rows
 * @property {(answer: VerdictsAnswer) => Child} [preface]
 * @property {string} none What to say if the whole search finds nothing.
 * @property {string} more The button's words.
 */

/** @type {(listing: Listing, stop: AbortSignal) => HTMLElement} */
export function verdictList(listing, stop) {
  const list = html('div', {class: 'rows'}, note('Searching…'));
  /** @type {HTMLElement[]} */
  const rows = [];
  /** @type {VerdictsAnswer | undefined} */
  let first;
  /** @type {string | undefined} */
  let place;
  let [expired, busy] = [false, false];

  async function readPage() {
    const wanted = rows.length + PAGE;
    for (let reads = 0; reads < READS_PER_PRESS && rows.length < wanted; ++reads) {
      const answer = await listing.read(place);
      first ??= answer;
      expired ||= answer.expired;
      rows.push(...listing.rows(answer));
      place = listing.next(answer);
      if (place === undefined) return;
    }
  }

  async function readOn() {
    if (busy) return;
    busy = true;
    const [before, pressed] = [rows.length, list.contains(document.activeElement)];
    const failure = await readPage().then(() => '', causeOf);
    busy = false;
    if (stop.aborted) return;
    const unfinished = failure !== '' || place !== undefined;
    const behind = first?.freshness.behind;
    show(
      list,
      first && listing.preface?.(first),
      behind && note('These results are behind, so the newest blocks may be missing.', 'warn'),
      rows.map((row) => row.cloneNode(true)),
      failure && note(`Cannot search: ${failure}.`, 'warn'),
      expired && note('The oldest records have been erased by retention.'),
      !unfinished && rows.length > 0 && note(`That is all: ${counted(rows.length, 'block')}.`),
      !unfinished && rows.length === 0 && note(behind ? 'None so far.' : listing.none),
      unfinished &&
        html(
          'div',
          {class: 'more'},
          note(`${counted(rows.length, 'block')} so far. There may be more.`),
          html('button', {onclick: readOn}, failure ? 'Try again' : listing.more),
        ),
    );
    if (pressed) list.querySelectorAll('a')[before]?.focus();
  }

  readOn();
  return list;
}
