// A list of blocks that is read a page at a time, and says how far it has got.

import {causeOf, now, repeat} from './api.js';
import {html, note, show} from './dom.js';
import {counted, moment} from './format.js';
import {gapNotes, isWhole} from './proof.js';

export const PAGE = 10;
const READS_PER_PRESS = 5; // A read may search for a second and find nothing.
const POLL_MS = 1000;
const NEWER_PER_PRESS = 100; // A list that is left open must not grow without end.

/**
 * @typedef {object} Listing
 * @property {(place?: string) => Promise<VerdictsAnswer>} read
 * @property {(answer: VerdictsAnswer) => string | undefined} next Where to go on, if anywhere.
 * @property {(answer: VerdictsAnswer) => HTMLElement[]} rows
 * @property {(cursor: string) => Promise<VerdictsAnswer>} [readNewer] Keeps the top of the list up to date.
 * @property {(answer: VerdictsAnswer) => Child} [preface]
 * @property {string} none What to say if the whole search finds nothing, with no full stop.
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
  /** @type {VerdictsAnswer | undefined} */
  let newest;
  let [expired, lost, busy, failure, readAt] = [false, false, false, '', 0];
  let [roomForNewer, outOfTouch] = [NEWER_PER_PRESS, false];

  /** @type {(answer: VerdictsAnswer) => HTMLElement[]} */
  function take(answer) {
    expired ||= answer.expired;
    lost ||= !!answer.lost;
    return listing.rows(answer);
  }

  async function readPage() {
    const wanted = rows.length + PAGE;
    for (let reads = 0; reads < READS_PER_PRESS && rows.length < wanted; ++reads) {
      const askedAt = now();
      const answer = await listing.read(place);
      if (!first) [first, newest, readAt] = [answer, answer, askedAt - (answer.freshness.age_ms ?? 0)];
      rows.push(...take(answer));
      place = listing.next(answer);
      if (place === undefined) return;
    }
  }

  async function readNewer() {
    if (!newest || !listing.readNewer) return;
    for (let reads = 0; reads < READS_PER_PRESS && roomForNewer > 0; ++reads) {
      const askedAt = now();
      newest = await listing.readNewer(newest.cursor);
      rows.unshift(...take(newest));
      roomForNewer -= newest.verdicts.length;
      if (newest.more) continue;
      readAt = askedAt - (newest.freshness.age_ms ?? 0);
      return;
    }
  }

  // The list may stand still while the page goes on, so it says of when it speaks.
  function draw() {
    const cutShort = failure !== '' || place !== undefined;
    const current = !!newest && !newest.freshness.behind && !outOfTouch;
    const lacksNewer = roomForNewer <= 0 || (newest !== first && !!newest?.more);
    const progress = {current, cutShort: cutShort || lacksNewer, expired, lost};
    const asOf = `as of ${moment(readAt)}`;
    const whole = rows.length > 0 ? `That is all: ${counted(rows.length, 'block')}` : listing.none;
    show(
      list,
      first && listing.preface?.(first),
      newest && !current && note('These results are behind, so the newest blocks may be missing.', 'warn'),
      roomForNewer <= 0 &&
        html(
          'div',
          {class: 'more'},
          note('Newer blocks are not listed yet.', 'warn'),
          html('button', {onclick: () => (roomForNewer = NEWER_PER_PRESS)}, 'Show newer'),
        ),
      rows.map((row) => row.cloneNode(true)),
      failure && note(`Cannot search: ${failure}.`, 'warn'),
      gapNotes(progress),
      isWhole(progress) && note(`${whole}, ${asOf}.`),
      !isWhole(progress) &&
        html(
          'div',
          {class: 'more'},
          first && note(`${counted(rows.length, 'block')} so far, ${asOf}. There may be more.`),
          cutShort && html('button', {onclick: readOn}, failure ? 'Try again' : listing.more),
        ),
    );
  }

  async function readOn() {
    if (busy) return;
    busy = true;
    const [before, pressed] = [rows.length, list.contains(document.activeElement)];
    failure = await readPage().then(() => '', causeOf);
    busy = false;
    if (stop.aborted) return;
    draw();
    if (pressed) list.querySelectorAll('a')[before]?.focus();
  }

  readOn();
  // What was read in a stall is read anew.
  async function recover() {
    if (listing.readNewer || busy || !first?.freshness.behind) return;
    const answer = await listing.read();
    if (answer.freshness.behind || busy) return;
    [first, place, rows.length] = [undefined, undefined, 0];
    await readOn();
  }
  repeat(stop, POLL_MS, recover, () => {});
  if (listing.readNewer)
    repeat(stop, POLL_MS, readNewer, (cause) => {
      outOfTouch = cause !== null;
      if (!busy) draw();
    });
  return list;
}
