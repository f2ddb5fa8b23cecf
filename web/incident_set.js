// The newest incidents that match a query, kept up to date, with older ones on request.

import {BEHIND_MS, getIncidents, repeat} from './api.js';

const POLL_MS = 700;
const REVIEW_MS = 10_000;

export class IncidentSet {
  /** @type {Map<string, Incident>} */
  #known = new Map();
  #cursor = '';
  #askedAt = -Infinity;
  #begunAt = -Infinity;
  #query;
  #size;
  #stop;

  // Whether to keep all that it has, however many arrive.
  pinned = false;
  // Whether to keep acknowledgements up to date too. No cursor tells of those.
  showsAcknowledgements = false;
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

  /** The newest, and as many older ones as are pinned.
   * @returns {Promise<IncidentsAnswer>} */
  async #readAfresh() {
    const query = {...this.#query, last: this.#size};
    const answer = await getIncidents(query, this.#stop);
    while (this.pinned && answer.earlier && answer.incidents.length < this.#known.size) {
      const older = await getIncidents({...query, before: answer.earlier}, this.#stop);
      if (older.earlier === answer.earlier) break;
      answer.incidents.push(...older.incidents);
      answer.earlier = older.earlier;
    }
    return answer;
  }

  // It reads on from its cursor. Only the gateway can say what has left a period that moves, so now and then one
  // answer replaces all. One that stopped short, as for a silent source, removes nothing.
  async #refresh() {
    const askedAt = performance.now();
    const moves = !!this.#query.since && !String(this.#query.since).includes(':');
    const every = this.showsAcknowledgements && !this.pinned ? POLL_MS : REVIEW_MS;
    const due = (moves || this.showsAcknowledgements) && this.#known.size > 0 && askedAt - this.#begunAt > every;
    const crowded = this.#known.size > 2 * this.#size;
    const afresh = !this.loaded || due || (!this.pinned && (this.behind || crowded));
    const answer = await (afresh
      ? this.#readAfresh()
      : getIncidents({...this.#query, cursor: this.#cursor, limit: 1000}, this.#stop));
    const wanted = this.pinned ? this.#known.size : this.#size;
    if (afresh && (!this.loaded || !answer.earlier || answer.incidents.length >= wanted)) {
      this.#known.clear();
      this.earlier = answer.earlier;
      this.expired = this.lost = false;
    }
    if (afresh) this.#begunAt = askedAt;
    this.expired ||= answer.expired;
    this.lost ||= !!answer.lost;
    for (const incident of answer.incidents) this.#known.set(incident.id, incident);
    this.#cursor = answer.cursor;
    this.behind = answer.freshness.behind || answer.more;
    this.#askedAt = askedAt;
    this.loaded = true;
  }
}
