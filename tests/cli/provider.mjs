// A real OpenID provider on loopback. It signs in whoever the file USER names, at once.
// Usage: node provider.mjs FOLDER_OF_NODE_MODULES CERTIFICATE USER REDIRECT_URI. It prints its URL.

import {readFileSync} from 'node:fs';
import {createServer} from 'node:https';

const [modules, certificate, user, redirect] = process.argv.slice(2);
const {default: Provider} = await import(`${modules}/node_modules/oidc-provider/lib/index.js`);

const USERS = {
  ann: {email: 'ann@example.org', email_verified: true, groups: ['staff', 'security']},
  unproven: {email: 'boss@example.org', email_verified: false, groups: ['staff']},
};

const server = createServer({key: readFileSync(`${certificate}.key`), cert: readFileSync(`${certificate}.crt`)});
server.listen(0, '127.0.0.1', () => {
  const issuer = `https://127.0.0.1:${server.address().port}`;
  const provider = new Provider(issuer, {
    clients: [{client_id: 'page', client_secret: 'a secret:+/%', redirect_uris: [redirect]}],
    claims: {email: ['email', 'email_verified'], groups: ['groups'], profile: ['name']},
    conformIdTokenClaims: false,
    features: {devInteractions: {enabled: false}},
    findAccount: (_, id) => ({accountId: id, claims: () => ({sub: id, ...USERS[id]})}),
  });
  const serve = provider.callback();
  server.on('request', async (request, response) => {
    if (!request.url.startsWith('/interaction/')) return serve(request, response);
    const accountId = readFileSync(user, 'utf8');
    const grant = new provider.Grant({accountId, clientId: 'page'});
    grant.addOIDCScope((await provider.interactionDetails(request, response)).params.scope);
    return provider.interactionFinished(request, response, {login: {accountId}, consent: {grantId: await grant.save()}});
  });
  console.log(issuer);
});
