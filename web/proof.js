// "None", "that is all" and a green answer are claims. This alone decides whether a read has proved them.

import {note} from './dom.js';

/** @type {(...reads: Progress[]) => boolean} */
export const isWhole = (...reads) =>
  reads.every(({current, cutShort, expired, lost}) => current && !cutShort && !expired && !lost);

/** What is gone for good, and so what no more reading or waiting would show.
 * @type {(...reads: Progress[]) => Child} */
export const gapNotes = (...reads) => [
  reads.some(({expired}) => expired) &&
    note('Retention has erased some records of this time, so more may have happened.', 'warn'),
  reads.some(({lost}) => lost) &&
    note('A restore has lost some records that may be of this time, so more may have happened.', 'warn'),
];
