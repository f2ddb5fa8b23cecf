// Signing in and out, and choosing the view that the address names.

import {causeOf, session} from './api.js';
import {openChain} from './chain_view.js';
import {byId, field, html, mount} from './dom.js';
import {openOverview} from './overview.js';
import {goToProvider, returnFromProvider} from './provider.js';
import {PERIODS, Part, arrival, go, isWidened, periodOf, route} from './route.js';

const RETAKE_MS = 50; // Sooner than anyone can leave the entry.
const WIDEN_MS = 500;

const view = new Part(new AbortController().signal);
let update = () => {};
let refusal = '';

/** @param {unknown} error */
function failToSignIn(error) {
  if (session.token === null) byId('sign-in-error').textContent = `Signing in failed: ${causeOf(error)}.`;
}

function openSignIn() {
  mount('sign-in-view');
  document.title = 'ChainWitness';
  byId('sign-in-error').textContent = refusal;
  field('token').focus();
  byId('sign-in').addEventListener('submit', (event) => {
    event.preventDefault();
    session.token = encodeURI(field('token').value.trim()); // A header takes ASCII alone, as does any real token.
    render();
  });
  byId('by-provider').addEventListener('submit', (event) => {
    event.preventDefault();
    goToProvider(field('tenant').value.trim()).catch(failToSignIn);
  });
  return () => {};
}

// The address names a tenant's chains and searches. So an entry from before a signing out is emptied, whenever
// Back or Forward reaches it.
function takeEntry() {
  const {visit} = session;
  if (history.state === null) history.replaceState({visit}, '', arrival());
  else if (history.state.visit !== visit) history.replaceState({visit}, '', location.pathname);
}

/** @type {(at: Route) => boolean} */
const hasSetTimes = (at) => !!(at.from || at.to) || isWidened(at);

function render() {
  takeEntry();
  const at = route();
  const signedIn = session.token !== null;
  byId('controls').hidden = !signedIn;
  byId('set-times').hidden = !hasSetTimes(at);
  field('period').value = hasSetTimes(at) ? '' : periodOf(at);
  view.keep([session.token, session.visit, at.chain, at.id], (stop) => {
    if (!signedIn) update = openSignIn();
    else update = at.chain === undefined ? openOverview(stop) : openChain(at.chain, at.id, stop);
    scrollTo(0, 0);
    if (signedIn) byId('view').focus({preventScroll: true});
  });
  update();
}

/** @param {string} why */
function endVisit(why) {
  takeEntry();
  session.signOut();
  refusal = why;
  render();
}

// A link that was followed still leads to its view after a mistyped token. One that was withdrawn ends the visit.
session.onRefused = () => {
  if (session.accepted) return endVisit('That token is not valid any more.');
  [session.token, refusal] = [null, 'That token is not valid.'];
  render();
};

byId('sign-out').addEventListener('click', () => endVisit(''));

field('period').append(...Object.entries(PERIODS).map(([value, {words}]) => html('option', {value}, words)));
field('period').addEventListener('change', () =>
  go({period: field('period').value, from: undefined, to: undefined, reach: undefined}),
);
// Going to the address that is already shown empties the entry's state, and Firefox then fires no event.
setInterval(() => history.state === null && render(), RETAKE_MS);
setInterval(() => byId('set-times').hidden === hasSetTimes(route()) && render(), WIDEN_MS);
addEventListener('hashchange', render);

// The browser may keep a page that was left, and show it again to whoever has the tab by then.
addEventListener('pagehide', () =>
  view.keep([], () => {
    byId('view').replaceChildren();
    document.title = 'ChainWitness';
  }),
);
addEventListener('pageshow', render);
returnFromProvider().then((token) => {
  if (token === undefined) return;
  session.token = token;
  render();
}, failToSignIn);
render();
