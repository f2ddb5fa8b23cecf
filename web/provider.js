// Signing in at a tenant's identity provider.

import {takeSignInStep} from './api.js';

/** Each tenant has its own, so that one tenant's provider cannot pass on a code that is meant for another's.
 * @type {(tenant: string) => string} */
const returnAddress = (tenant) => `${location.origin}${location.pathname}?tenant=${encodeURIComponent(tenant)}`;

/** Leaves the page.
 * @type {(tenant: string) => Promise<void>} */
export async function goToProvider(tenant) {
  const {url, state, secret} = await takeSignInStep({tenant, redirect_uri: returnAddress(tenant)});
  sessionStorage.setItem('signing-in', JSON.stringify({tenant, state, secret, view: location.hash}));
  location.assign(url);
}

/** The token, if a provider has just sent the browser back.
 * @type {() => Promise<string | undefined>} */
export async function returnFromProvider() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has('state')) return undefined;
  const {tenant, state, secret, view = ''} = JSON.parse(sessionStorage.getItem('signing-in') ?? '{}');
  sessionStorage.removeItem('signing-in');
  history.replaceState(null, '', location.pathname + view);
  if (answer.get('state') !== state || answer.get('tenant') !== tenant) throw new Error('it was not begun in this tab');
  const code = answer.get('code');
  if (!code) throw new Error(`the provider answered ${answer.get('error')}`);
  return (await takeSignInStep({tenant, redirect_uri: returnAddress(tenant), code, secret})).token;
}
