// Signing in, and the list of chains.

import {BEHIND_MS, get, session} from './api.js';
import {ChainView} from './chain_view.js';
import {byId, html, note, pill, show} from './dom.js';
import {percent} from './format.js';

const REFRESH_MS = 1000;
const RENEW_AHEAD_MS = 150;
const LEAST_PAUSE_MS = 80;
const MOST_LISTED = 200;
const TAMPERED_REFRESH_MS = 5000;

let chains = [];
let hasMore = false;
let listedAt = -Infinity;
let chosenKey = null;
let view = null;
let listing = false;
let refreshingView = false;
let renewal;
let lapse;

const keyOf = (chain) => JSON.stringify([chain.tenant, chain.name]);

function coverageBar(recent) {
  return html(
    'div',
    {class: 'bar'},
    ['clean', 'tampered', 'unverifiable'].map((verdict) => {
      const part = html('span', {class: verdict});
      part.style.flexGrow = recent?.[verdict] ?? 0;
      return part;
    }),
  );
}

// How much longer the list's word that a chain is current holds.
const currentFor = ({freshness}) =>
  freshness.behind ? 0 : listedAt - freshness.age_ms + BEHIND_MS - performance.now();

const firstLapse = () => Math.min(BEHIND_MS, ...chains.map(currentFor).filter((left) => left > 0));

function stateOf(chain) {
  if (chain.removed && !chain.freshness.behind) return pill('removed');
  return currentFor(chain) > 0 ? pill('clean', 'current') : pill('behind');
}

function chainButton(chain, severalTenants) {
  const {recent} = chain;
  const covered = recent?.packets > 0 ? `${percent(recent.coverage)} covered` : 'No packets';
  return html(
    'button',
    {
      class: 'chain',
      'aria-current': keyOf(chain) === chosenKey,
      onpointerdown: () => choose(chain),
      onclick: () => choose(chain),
    },
    html('div', {class: 'heading'}, html('strong', {}, chain.name), stateOf(chain)),
    severalTenants && note(chain.tenant),
    coverageBar(recent),
    html(
      'div',
      {class: 'heading'},
      note(recent ? covered : 'No answer'),
      recent?.tampered > 0 && pill('tampered'),
    ),
  );
}

function drawChains() {
  const severalTenants = chains.some(({tenant}) => tenant !== chains[0].tenant);
  const focused = [...byId('chains').children].indexOf(document.activeElement);
  show(
    byId('chains'),
    chains.map((chain) => chainButton(chain, severalTenants)),
  );
  byId('chains').children[focused]?.focus();
  clearTimeout(lapse);
  lapse = setTimeout(drawChains, firstLapse() + 1);
}

function choose(chain) {
  if (keyOf(chain) === chosenKey) return;
  chosenKey = keyOf(chain);
  view?.close();
  view = new ChainView(chain);
  byId('chain').hidden = false;
  drawChains();
  refreshView();
}

function showSignedIn(signedIn) {
  byId('sign-in').hidden = signedIn;
  byId('app').hidden = byId('sign-out').hidden = !signedIn;
}

function signOut(why = '') {
  session.token = null;
  view?.close();
  [chains, hasMore, view, chosenKey] = [[], false, null, null];
  byId('chain').hidden = byId('tampered-chains').hidden = true;
  byId('sign-in-error').textContent = why;
  showSignedIn(false);
}

async function refreshView() {
  if (refreshingView) return;
  refreshingView = true;
  // A failure shows in the list and the stream.
  await view?.refresh(chains.find((chain) => keyOf(chain) === chosenKey)).catch(() => {});
  refreshingView = false;
}

// The list is read again just before any chain in it would turn behind.
async function refresh() {
  const {token} = session;
  if (token === null || listing) return;
  listing = true;
  try {
    const askedAt = performance.now();
    const answer = await get('chains', {limit: MOST_LISTED, name_contains: byId('chain-filter').value});
    if (session.token !== token) return;
    [chains, hasMore, listedAt] = [answer.chains, answer.more, askedAt];
    showSignedIn(true);
    byId('chains-note').textContent = answer.more
      ? 'There are more; filter by name.'
      : chains.length > 0
        ? ''
        : 'No chains.';
    if (chosenKey === null && chains.length > 0) choose(chains[0]);
    drawChains();
    clearTimeout(renewal);
    if (firstLapse() < REFRESH_MS + RENEW_AHEAD_MS) {
      renewal = setTimeout(refresh, Math.max(firstLapse() - RENEW_AHEAD_MS, LEAST_PAUSE_MS));
    }
  } catch (error) {
    if (error.status === 401) signOut('That token is not valid.');
    else if (byId('app').hidden) signOut(`Cannot sign in: ${error.message}`);
  } finally {
    listing = false;
  }
}

function filterButton(name) {
  const onclick = () => {
    byId('chain-filter').value = name;
    refresh();
  };
  return html('button', {onclick}, name);
}

// When the list has no room for every chain, tampering must not hide among the rest.
async function refreshTampered() {
  const {token} = session;
  const query = {type: 'tampering', since: '1h', last: 100};
  const answer = hasMore ? await get('incidents', query).catch(() => null) : {incidents: []};
  if (answer === null || session.token !== token) return;
  const names = [...new Set(answer.incidents.map(({chain}) => chain).reverse())];
  byId('tampered-chains').hidden = names.length === 0;
  show(byId('tampered-chains'), html('div', {}, 'Tampered with in the last hour:'), names.map(filterButton));
}

function onSubmit(id, handle) {
  byId(id).addEventListener('submit', (event) => {
    event.preventDefault();
    handle(Object.fromEntries(new FormData(event.target)));
  });
}

onSubmit('sign-in', ({token}) => {
  session.token = token.trim();
  byId('sign-in').reset();
  refresh();
});
onSubmit('search', (fields) => view.search(fields));
byId('sign-out').addEventListener('click', () => signOut());
byId('chain-filter').addEventListener('input', refresh);
byId('incident-type').addEventListener('change', refresh);

setInterval(() => {
  refresh();
  refreshView();
}, REFRESH_MS);
setInterval(refreshTampered, TAMPERED_REFRESH_MS);
session.token === null ? signOut() : refresh();
