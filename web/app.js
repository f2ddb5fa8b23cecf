// Signing in, and the list of chains.

import {get, session} from './api.js';
import {ChainView} from './chain_view.js';
import {byId, html, note, pill, show} from './dom.js';
import {percent} from './format.js';

const REFRESH_MS = 1000;
const STALE_MS = 2000;
const MOST_LISTED = 200;

let chains = [];
let listedAt = -Infinity;
let chosenKey = null;
let view = null;
let refreshing = false;

const keyOf = (chain) => JSON.stringify([chain.tenant, chain.name]);

function coverageBar(recent) {
  return html('div', {class: 'bar'}, ['clean', 'tampered', 'unverifiable'].map((verdict) => {
    const part = html('span', {class: verdict});
    part.style.flexGrow = recent?.[verdict] ?? 0;
    return part;
  }));
}

function stateOf(chain) {
  if (chain.removed) return pill('removed');
  const stale = performance.now() - listedAt > STALE_MS;
  return chain.freshness.behind || stale ? pill('behind') : pill('clean', 'current');
}

function chainButton(chain, severalTenants) {
  const {recent} = chain;
  const covered = recent?.packets > 0 ? `${percent(recent.coverage)} covered` : 'No packets';
  return html('button', {class: 'chain', 'aria-current': keyOf(chain) === chosenKey, onpointerdown: () => choose(chain), onclick: () => choose(chain)},
      html('div', {class: 'heading'}, html('strong', {}, chain.name), stateOf(chain)),
      severalTenants && note(chain.tenant),
      coverageBar(recent),
      html('div', {class: 'heading'}, note(recent ? covered : 'No answer'), recent?.tampered > 0 && pill('tampered')));
}

function drawChains() {
  const wanted = byId('chain-filter').value.toLowerCase();
  const matching = chains.filter(({name}) => name.toLowerCase().includes(wanted));
  const severalTenants = chains.some(({tenant}) => tenant !== chains[0].tenant);
  const focused = [...byId('chains').children].indexOf(document.activeElement);
  show(byId('chains'), matching.slice(0, MOST_LISTED).map((chain) => chainButton(chain, severalTenants)));
  byId('chains').children[focused]?.focus();
  const hidden = matching.length - MOST_LISTED;
  byId('chains-note').textContent = hidden > 0 ? `And ${hidden} more; filter by name.` : matching.length > 0 ? '' : 'No chains.';
}

function choose(chain) {
  if (keyOf(chain) === chosenKey) return;
  chosenKey = keyOf(chain);
  view?.close();
  view = new ChainView(chain);
  byId('chain').hidden = false;
  drawChains();
  refresh();
}

function showSignedIn(signedIn) {
  byId('sign-in').hidden = signedIn;
  byId('app').hidden = byId('sign-out').hidden = !signedIn;
}

function signOut(why = '') {
  session.token = null;
  view?.close();
  [chains, view, chosenKey] = [[], null, null];
  byId('chain').hidden = true;
  byId('sign-in-error').textContent = why;
  showSignedIn(false);
}

async function refresh() {
  const {token} = session;
  if (token === null || refreshing) return;
  refreshing = true;
  try {
    const askedAt = performance.now();
    const answer = await get('chains');
    if (session.token !== token) return;
    [chains, listedAt] = [answer.chains, askedAt];
    showSignedIn(true);
    if (chosenKey === null && chains.length > 0) choose(chains[0]);
    drawChains();
    const chosen = chains.find((chain) => keyOf(chain) === chosenKey);
    if (chosen) await view.refresh(chosen);
  } catch (error) {
    if (error.status === 401) signOut('That token is not valid.');
    else if (byId('app').hidden) signOut(`Cannot sign in: ${error.message}`);
  } finally {
    refreshing = false;
  }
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
byId('chain-filter').addEventListener('input', drawChains);

setInterval(() => {
  drawChains();
  refresh();
}, REFRESH_MS);
session.token === null ? signOut() : refresh();
