// The gateway's API. The token stays in this tab, and travels only in the Authorization header.

import {announceFollowing, otherFollowers} from './tabs.js';

// Verdicts that are complete only up to longer ago than this are behind.
export const BEHIND_MS = 1970;

const LONGEST_SILENCE_MS = 1500;
const RETRY_MS = 500;
const REQUEST_MS = 5000;
const SLOW_REQUEST_MS = 30_000;
const CROWDED_MS = 60_000;
const TURN_MS = 200;
const CONNECTIONS = 6; // A browser's to one host, for all its tabs.
const STREAM_MS = 300_000; // Clocks drift apart, so a stream's is compared with the browser's for no longer.

/** @type {Map<number, Chain>} */
const knownChains = new Map();

export const session = {
  get token() {
    return sessionStorage.getItem('token');
  },
  set token(value) {
    value === null ? sessionStorage.removeItem('token') : sessionStorage.setItem('token', value);
  },
  // Changes whenever a tenant's stay ends. Every entry in the tab's history bears the one that it was made under.
  get visit() {
    return sessionStorage.getItem('visit') ?? '';
  },
  // Whether the gateway has ever taken this token, so that the tab may show what is its tenant's.
  get accepted() {
    return sessionStorage.getItem('accepted') !== null;
  },
  signOut() {
    [this.token, this.readsAll] = [null, false];
    knownChains.clear();
    sessionStorage.removeItem('accepted');
    sessionStorage.setItem('visit', crypto.getRandomValues(new Uint32Array(2)).join());
  },
  readsAll: false, // Whether the token is the operator's.
  mayAcknowledge: true,
  // Runs when the gateway says that the token is wrong. No other failure casts doubt on it.
  onRefused() {},
};

let clockOffset = 0;

// When the latest read that got no answer in time was asked for.
let unansweredSince = -Infinity;

// The time on the gateway's clock. The browser's may be wrong.
export const now = () => Date.now() + clockOffset;

/** @type {(path: string, query: Query, signal: AbortSignal, change?: RequestInit) => Promise<Response>} */
async function request(path, query, signal, change) {
  const {token} = session;
  const given = Object.entries(query).flatMap(([name, value]) =>
    value === undefined ? [] : [`${name}=${encodeURIComponent(value)}`],
  );
  const response = await fetch(`v1/${path}?${given.join('&')}`, {
    headers: {Authorization: `Bearer ${token}`},
    cache: 'no-store',
    ...change,
    signal,
  }).catch(() => Promise.reject(new Error('the gateway does not answer')));
  if (response.ok && token === session.token) sessionStorage.setItem('accepted', '');
  if (response.ok) return response;
  if (response.status === 401 && token === session.token) session.onRefused();
  const {error} = await response.json().catch(() => ({error: `the gateway answered ${response.status}`}));
  throw new Error(error, {cause: response.status});
}

/** Whether the gateway said no, so that nothing was done.
 * @type {(error: unknown) => boolean} */
export const isRefusal = (error) => error instanceof Error && Number(error.cause) < 500;

/** Never gives an answer once `signal` has said stop.
 * @type {(path: string, query: Query, signal: AbortSignal) => Promise<any>} */
async function get(path, query, signal) {
  const [askedAt, limit] = [performance.now(), AbortSignal.timeout(REQUEST_MS)];
  const response = await request(path, query, AbortSignal.any([signal, limit])).finally(() => {
    if (limit.aborted) unansweredSince = askedAt;
  });
  const answer = await response.json();
  signal.throwIfAborted();
  return answer;
}

/** Settings explain only what happened under them, so it gets the chain's only if they are of its version.
 * @type {<T extends Verdict | Incident>(about: T, chain?: Chain) => T} */
function withSettings(about, chain) {
  const settings = about.settings_version === chain?.settings_version ? chain : undefined;
  return {...about, settings, findings: about.findings?.map((found) => ({...found, settings}))};
}

/** @type {(incident: Incident) => Incident} */
const withItsSettings = (incident) => withSettings(incident, knownChains.get(incident.chain_id));

/** @type {(incident: Incident) => number} */
export const harmOf = ({findings, packets = 0}) => findings?.reduce((sum, found) => sum + found.packets, 0) ?? packets;

/** It covers no more than `seen` has, and with `noteOnly` nothing.
 * @type {(seen: Incident, note: string, noteOnly: boolean, signal: AbortSignal) => Promise<Incident>} */
export async function acknowledge(seen, note, noteOnly, signal) {
  const covered = noteOnly ? {note_only: true} : {seen_severity: seen.severity, seen_packets: harmOf(seen)};
  const body = JSON.stringify({note, ...covered});
  const limited = AbortSignal.any([signal, AbortSignal.timeout(REQUEST_MS)]);
  const path = `incidents/${encodeURIComponent(seen.id)}/acknowledgement`;
  return withItsSettings(await (await request(path, {}, limited, {method: 'PUT', body})).json());
}

/** @type {(query: Query, signal: AbortSignal) => Promise<ChainsAnswer>} */
export async function getChains(query, signal) {
  const answer = await get('chains', query, signal);
  clockOffset = Date.parse(answer.time) - Date.now();
  session.readsAll = answer.all_tenants;
  session.mayAcknowledge = answer.may_acknowledge;
  for (const chain of /** @type {Chain[]} */ (answer.chains)) {
    if (chain.idle_ms !== undefined) chain.grewAt = now() - chain.idle_ms;
    knownChains.set(chain.id, chain);
  }
  return answer;
}

/** Whether any of its verdicts is from after that time on the gateway's clock.
 * @type {(chain: Chain, from: number) => boolean} */
export const grewSince = (chain, from) => (chain.grewAt ?? Date.parse(chain.last_time ?? '')) >= from;

/** An outage leaves a chain's figures out of an answer. What was known of it then stays.
 * @type {(read: Chain, known?: Chain) => Chain} */
export const keepKnown = (read, known) => (read.latest ? read : {...known, ...read});

/** @type {(query: Query, signal: AbortSignal) => Promise<IncidentsAnswer>} */
export async function getIncidents(query, signal) {
  const answer = await get('incidents', query, signal);
  return {...answer, incidents: answer.incidents.map(withItsSettings)};
}

/** @type {(chain: Chain, rest: string) => string} */
const pathOf = (chain, rest) => `chains/${encodeURIComponent(chain.name)}/${rest}`;

/** @type {(chain: Chain, what: 'verdicts' | 'connection', query: Query, signal: AbortSignal) => Promise<VerdictsAnswer>} */
export async function getVerdicts(chain, what, query, signal) {
  /** @type {VerdictsAnswer} */
  const answer = await get(pathOf(chain, what), {chain_id: chain.id, ...query}, signal);
  return {...answer, verdicts: answer.verdicts.map((each) => withSettings(each, knownChains.get(chain.id)))};
}

/** @type {(chain: Chain, verdict: Verdict, signal: AbortSignal) => Promise<Timing>} */
export const getTiming = (chain, {sequence}, signal) =>
  get(pathOf(chain, `verdicts/${sequence}/timing`), {chain_id: chain.id}, signal);

/** The signed file's text.
 * @type {(chain: Chain, month: string, signal: AbortSignal) => Promise<string>} */
export async function getReport(chain, month, signal) {
  const limited = AbortSignal.any([signal, AbortSignal.timeout(SLOW_REQUEST_MS)]);
  const text = await (await request(pathOf(chain, 'report'), {chain_id: chain.id, month}, limited)).text();
  signal.throwIfAborted();
  return text;
}

/** @type {(step: Record<string, string>) => Promise<Record<string, string>>} */
export async function takeSignInStep(step) {
  const asked = {method: 'POST', body: JSON.stringify(step), signal: AbortSignal.timeout(SLOW_REQUEST_MS)};
  const answer = await fetch('v1/sessions', asked)
    .then((response) => response.json())
    .catch(() => ({error: 'the gateway does not answer'}));
  if (answer.error) throw new Error(answer.error);
  return answer;
}

/** @type {(error: unknown) => string} */
export const causeOf = (error) => (error instanceof Error ? error.message : String(error));

/** @type {(milliseconds: number) => Promise<void>} */
const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

/** Does `work` again and again until `signal` says stop, less often if it is slow. `done` gets the cause of each
 * failure, or null.
 * @type {(signal: AbortSignal, pause: number, work: () => Promise<void>, done: (failure: string | null) => void) => Promise<void>} */
export async function repeat(signal, pause, work, done) {
  while (!signal.aborted) {
    const began = performance.now();
    const failure = await work().then(() => null, causeOf);
    if (signal.aborted) return;
    done(failure);
    await sleep(failure ? RETRY_MS : Math.max(pause, Math.min(performance.now() - began, REQUEST_MS)));
  }
}

/** @type {(response: Response, onBytes: () => void) => AsyncGenerator<any>} */
async function* linesOf({body}, onBytes) {
  if (!body) return;
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = '';
  for (let read = await reader.read(); !read.done; read = await reader.read()) {
    onBytes();
    const lines = (rest + read.value).split('\n');
    rest = lines.pop() ?? '';
    for (const line of lines) yield JSON.parse(line);
  }
}

/** Follows a chain until `signal` says stop, resuming after any failure. `onComplete` gets the moment, on
 * performance.now(), up to which all verdicts have been handed over.
 * @type {(chain: Chain, last: number, signal: AbortSignal, onVerdict: (verdict: Verdict) => void, onComplete: (at: number) => void) => Promise<void>} */
export async function follow(chain, last, signal, onVerdict, onComplete) {
  /** @type {Query} */
  let place = {last};
  let crowdedUntil = -Infinity;
  while (!signal.aborted) {
    const silence = new AbortController();
    let [timer, pause] = [0, RETRY_MS];
    const heard = () => {
      clearTimeout(timer);
      timer = setTimeout(() => silence.abort(), LONGEST_SILENCE_MS);
    };
    try {
      heard();
      const response = await request(
        pathOf(chain, 'verdicts'),
        {chain_id: chain.id, follow: true, ...place},
        AbortSignal.any([signal, silence.signal]),
      );
      const openedAt = performance.now();
      let began = openedAt;
      for await (const line of linesOf(response, heard)) {
        if (line.error || signal.aborted) break;
        place = {cursor: (line.status ?? line).cursor};
        if (!line.status) {
          onVerdict(line);
          continue;
        }
        // A status counts from when it was written, however long it then waited to be read.
        const {elapsed_ms: elapsed, freshness} = line.status;
        began = Math.min(began, performance.now() - elapsed);
        if (freshness.age_ms !== null) onComplete(began + elapsed - freshness.age_ms);
        // The stream gives its connection back after each status if streams would take them all. It also does for
        // a while if a read got none though this stream was heard throughout.
        announceFollowing();
        if (unansweredSince > openedAt - RETRY_MS) crowdedUntil = performance.now() + CROWDED_MS;
        const crowded = otherFollowers() + 1 >= CONNECTIONS || performance.now() < crowdedUntil;
        if (!crowded && performance.now() - openedAt < STREAM_MS) continue;
        pause = crowded ? TURN_MS : 0;
        break;
      }
    } catch {
      // With no statuses the chain soon shows as behind, which is what the reader needs to know.
    }
    clearTimeout(timer);
    silence.abort();
    await sleep(pause);
  }
}
