// The badge that says whether what is shown is current.

import {BEHIND_MS} from './api.js';
import {byId} from './dom.js';

const CONNECTING_MS = 1500;
const REDRAW_MS = 250;

const changes = new EventTarget();
let behindNow = false;

// While the badge says so, nothing else on the page may claim to be current.
export const isBehind = () => behindNow;

/** @type {(draw: () => void, signal: AbortSignal) => void} */
export const onFreshness = (draw, signal) => changes.addEventListener('change', () => draw(), {signal});

// The age keeps counting when nothing is heard, so a lost gateway shows as behind by itself.
export class FreshnessBadge {
  #badge = byId('freshness');
  #completeAt = -Infinity;
  #openedAt = performance.now();
  #timer = 0;
  #stop;

  // A removed chain's verdicts are complete, but say nothing of the traffic that now bears its name.
  removed = false;

  /** @param {AbortSignal} stop */
  constructor(stop) {
    this.#stop = stop;
    this.#draw();
  }

  /** Takes the moment, on performance.now(), up to which all is shown.
   * @param {number} at */
  set completeAt(at) {
    this.#completeAt = at;
    this.#draw();
  }

  get current() {
    return performance.now() - this.#completeAt <= BEHIND_MS;
  }

  #draw() {
    clearTimeout(this.#timer);
    if (this.#stop.aborted) return;
    const age = performance.now() - this.#completeAt;
    const connecting = age === Infinity && performance.now() - this.#openedAt < CONNECTING_MS;
    const behind =
      age === Infinity ? 'verdicts may be missing' : `complete only up to ${Math.round(age / 1000)} s ago`;
    const [tone, text] = this.current
      ? this.removed
        ? ['plain', 'Removed']
        : ['good', 'Current']
      : ['warn', `Behind: ${behind}`];
    this.#badge.className = `pill ${connecting ? 'plain' : tone}`;
    this.#badge.textContent = connecting ? 'Connecting…' : text;
    this.#timer = setTimeout(() => this.#draw(), this.current ? BEHIND_MS - age + 1 : REDRAW_MS);
    const was = behindNow;
    behindNow = !connecting && tone === 'warn';
    if (behindNow !== was) changes.dispatchEvent(new Event('change'));
  }
}
