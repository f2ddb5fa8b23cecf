// Signing in and out, and choosing the view that the address names.

import {session} from './api.js';
import {openChain} from './chain_view.js';
import {byId, field, html, mount} from './dom.js';
import {openOverview} from './overview.js';
import {PERIODS, Part, go, periodOf, route} from './route.js';

const view = new Part(new AbortController().signal);
let update = () => {};
let refusal = '';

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
  return () => {};
}

function render() {
  const at = route();
  const signedIn = session.token !== null;
  byId('controls').hidden = !signedIn;
  byId('set-times').hidden = !(at.chain && (at.from || at.to));
  field('period').value = byId('set-times').hidden ? periodOf(at) : '';
  view.keep([signedIn, at.chain, at.id], (stop) => {
    if (!signedIn) update = openSignIn();
    else update = at.chain === undefined ? openOverview(stop) : openChain(at.chain, at.id, stop);
    scrollTo(0, 0);
    if (signedIn) byId('view').focus({preventScroll: true});
  });
  update();
}

// A link that was followed still leads to its view after the right token.
session.onRefused = () => {
  [session.token, refusal] = [null, 'That token is not valid.'];
  render();
};

// The address names this tenant's chains and searches, so it goes too.
byId('sign-out').addEventListener('click', () => {
  [session.token, refusal] = [null, ''];
  history.replaceState(null, '', location.pathname);
  render();
});

field('period').append(...Object.entries(PERIODS).map(([value, {words}]) => html('option', {value}, words)));
field('period').addEventListener('change', () =>
  go({period: field('period').value, from: undefined, to: undefined}),
);
addEventListener('hashchange', render);
render();
