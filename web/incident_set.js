// The newest incidents that match a query, kept up to date, with older ones on request.

import {BEHIND_MS, getIncidents, repeat} from './api.js';

const POLL_MS = 700;
const REVIEW_MS = 10_000;

/** @type {(incident: Incident) => number | undefined} */
const datedBy = ({type, chain_id}) => (type === 'settings_changed' ? undefined : chain_id);

export class IncidentSet {
  /** @type {Map<string, Incident>} */
  #known = new Map();
  #cursor = '';
  #askedAt = -Infinity;
  #begunAt = -Infinity;
  #query;
  #span;
  #size;
  #stop;

  // Whether to keep all that it has, however many arrive.
  pinned = false;
  loaded = false;
  expired = false;
  lost = false;
  behind = false;
  /** @type {string | undefined} Set if older ones may exist. */
  earlier;
  /** @type {string | null} */
  failure = null;

  /**
   * @param {Query} query
   * @param {Span} span
   * @param {number} size How many to read at a time.
   * @param {AbortSignal} stop
   * @param {() => void} onChange
   */
  constructor(query, span, size, stop, onChange) {
    this.#query = {...query, ...span.query};
    this.#span = span;
    this.#size = size;
    this.#stop = stop;
    repeat(
      stop,
      POLL_MS,
      () => this.#refresh(),
      (failure) => {
        this.failure = failure;
        onChange();
      },
    );
  }

  // Newest first.
  get incidents() {
    return [...this.#known.values()].sort((a, b) => Date.parse(b.last_time) - Date.parse(a.last_time));
  }

  // Whether it lacks no recent incident.
  get current() {
    return !this.behind && performance.now() - this.#askedAt < BEHIND_MS;
  }

  get cutShort() {
    return this.earlier !== undefined;
  }

  async loadOlder() {
    const answer = await getIncidents({...this.#query, last: this.#size, before: this.earlier}, this.#stop);
    for (const incident of answer.incidents) {
      if (!this.#known.has(incident.id)) this.#known.set(incident.id, incident);
    }
    this.earlier = answer.earlier;
  }

  // A wrong clock may have dated an incident, so only the gateway can say that it has left the period.
  #needsReview() {
    return (
      performance.now() - this.#begunAt > REVIEW_MS &&
      [...this.#known.values()].some((each) => Date.parse(each.last_time) < this.#span.from(datedBy(each)))
    );
  }

  // It reads on from its cursor. It starts again when it has too many, some seem too old, or a source was silent.
  // An answer that is behind removes nothing.
  async #refresh() {
    const crowded = this.#known.size > 2 * this.#size;
    const afresh = !this.loaded || (!this.pinned && (this.behind || crowded || this.#needsReview()));
    const place = afresh ? {last: this.#size} : {cursor: this.#cursor, limit: 1000};
    const askedAt = performance.now();
    const answer = await getIncidents({...this.#query, ...place}, this.#stop);
    if (afresh && (!this.loaded || !answer.freshness.behind)) {
      this.#known.clear();
      this.#begunAt = askedAt;
      this.earlier = answer.earlier;
      this.expired = this.lost = false;
    }
    this.expired ||= answer.expired;
    this.lost ||= !!answer.lost;
    for (const incident of answer.incidents) this.#known.set(incident.id, incident);
    this.#cursor = answer.cursor;
    this.behind = answer.freshness.behind || answer.more;
    this.#askedAt = askedAt;
    this.loaded = true;
  }
}
