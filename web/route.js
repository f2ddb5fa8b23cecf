// The address after its '#' says what is shown, so that each view has a link and survives a reload.

import {now} from './api.js';
import {moment} from './format.js';

const [MINUTE, HOUR, DAY] = [60e3, 3600e3, 86400e3];
const LAST_TIME = Date.UTC(2261); // The gateway takes times from 1970 to this year.

/** @type {Record<string, {length: number, words: string}>} */
export const PERIODS = {
  '5m': {length: 5 * MINUTE, words: 'the last 5 minutes'},
  '1h': {length: HOUR, words: 'the last hour'},
  '24h': {length: DAY, words: 'the last 24 hours'},
  '7d': {length: 7 * DAY, words: 'the last 7 days'},
  '30d': {length: 30 * DAY, words: 'the last 30 days'},
  all: {length: Infinity, words: 'all saved history'},
};

/** @type {() => Route} */
export const route = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

/** @type {(to: Route) => string} */
export const link = (to) =>
  `#${new URLSearchParams(Object.entries(to).filter(([, value]) => value !== undefined))}`;

/** A link to this view, with some changes.
 * @type {(changes: Route) => string} */
export const linkHere = (changes) => link({...route(), harmed: undefined, ...changes});

/** A period moves on, and a link may be opened days later. So while harm is shown, the address says since when.
 * @type {(since?: string) => void} */
export function noteHarm(since) {
  const {harmed, ...rest} = route();
  const taken = history.state !== null; // If not, it would soon be mistaken for a link from elsewhere.
  if (taken && since !== harmed) history.replaceState(history.state, '', link({harmed: since, ...rest}));
}

// The address at which to show a link that has just been opened. Its period will reach back to its harm. That
// can only widen a period, so no other harm is hidden.
export function arrival() {
  const {harmed, ...rest} = route();
  return harmed ? link({...rest, reach: [harmed, rest.reach].sort()[0]}) : location.href;
}

/** The id tells apart the chains that have had one name.
 * @type {(chain: string, id: number, rest?: Route) => string} */
export const linkToChain = (chain, id, rest = {}) =>
  link({chain, id: String(id), period: route().period, from: route().from, reach: route().reach, ...rest});

/** Typing and closing replace the history's entry, so that Back does not retrace them.
 * @type {(changes: Route, replace?: boolean) => void} */
export function go(changes, replace = false) {
  replace ? location.replace(linkHere(changes)) : location.assign(linkHere(changes));
}

/** @type {(at: Route) => string} */
export const periodOf = ({period = ''}) => (Object.hasOwn(PERIODS, period) ? period : '1h');

/** Whether the period has moved on past the harm that a link was about.
 * @type {(at: Route) => boolean} */
export const isWidened = (at) => Date.parse(at.reach ?? '') < now() - PERIODS[periodOf(at)].length;

/** @type {(at: Route) => Span} */
export function spanOf(at) {
  let [from, to] = [Date.parse(at.from ?? ''), Date.parse(at.to ?? '')];
  if (isNaN(from) && isNaN(to) && isWidened(at)) from = Date.parse(at.reach ?? '');
  if (from > to) [from, to] = [to, from];
  if (!isNaN(from) || !isNaN(to)) {
    /** @type {(time: number) => string | undefined} */
    const exact = (time) => (isNaN(time) ? undefined : new Date(Math.min(Math.max(time, 0), LAST_TIME)).toISOString());
    return {
      query: {since: exact(from), until: exact(to)},
      words: `the time${isNaN(from) ? '' : ` from ${moment(from)}`}${isNaN(to) ? '' : ` to ${moment(to)}`}`,
      from: () => (isNaN(from) ? -Infinity : from),
      to: () => (isNaN(to) ? Infinity : to),
    };
  }
  const {length, words} = PERIODS[periodOf(at)];
  const since = length === Infinity ? undefined : periodOf(at);
  return {query: {since}, words, from: () => now() - length, to: () => Infinity};
}

// Runs a part of a view, and starts it afresh whenever what it depends on changes.
export class Part {
  #key = '';
  #stop = new AbortController();
  #outer;

  /** @param {AbortSignal} outer */
  constructor(outer) {
    this.#outer = outer;
  }

  /** @type {(inputs: unknown[], start: (signal: AbortSignal) => void) => void} */
  keep = (inputs, start) => {
    if (JSON.stringify(inputs) === this.#key) return;
    this.#key = JSON.stringify(inputs);
    this.#stop.abort();
    this.#stop = new AbortController();
    start(AbortSignal.any([this.#outer, this.#stop.signal]));
  };
}
