// The gateway's API. The token stays in this tab, and travels only in the Authorization header.

// Verdicts that are complete only up to longer ago than this are behind.
export const BEHIND_MS = 1970;

const LONGEST_SILENCE_MS = 1500;
const RETRY_MS = 500;
const REQUEST_MS = 5000;

export const session = {
  get token() {
    return sessionStorage.getItem('token');
  },
  set token(value) {
    value === null ? sessionStorage.removeItem('token') : sessionStorage.setItem('token', value);
  },
};

async function request(path, query, signal) {
  const response = await fetch(`v1/${path}?${new URLSearchParams(query).toString().replaceAll('+', '%20')}`, {
    headers: {Authorization: `Bearer ${session.token}`},
    cache: 'no-store',
    signal,
  });
  if (response.ok) return response;
  throw Object.assign(new Error((await response.json()).error), {status: response.status});
}

export const get = async (path, query = {}) =>
  (await request(path, query, AbortSignal.timeout(REQUEST_MS))).json();

const pathOf = (chain, rest) => `chains/${encodeURIComponent(chain.name)}/${rest}`;

export const getOfChain = (chain, rest, query = {}) =>
  get(pathOf(chain, rest), {tenant: chain.tenant, ...query});

async function* linesOf(response, onBytes) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = '';
  for (let read = await reader.read(); !read.done; read = await reader.read()) {
    onBytes();
    const lines = (rest + read.value).split('\n');
    rest = lines.pop();
    for (const line of lines) yield JSON.parse(line);
  }
}

// Follows a chain until `signal` says stop, resuming after any failure. `onComplete` gets the moment, on
// performance.now(), up to which all verdicts have been handed over.
export async function follow(chain, last, signal, onVerdict, onComplete) {
  let place = {last};
  while (!signal.aborted) {
    const silence = new AbortController();
    let timer;
    const heard = () => {
      clearTimeout(timer);
      timer = setTimeout(() => silence.abort(), LONGEST_SILENCE_MS);
    };
    try {
      heard();
      const response = await request(
        pathOf(chain, 'verdicts'),
        {tenant: chain.tenant, follow: true, ...place},
        AbortSignal.any([signal, silence.signal]),
      );
      let began = Infinity;
      for await (const line of linesOf(response, heard)) {
        if (line.error) break;
        place = {cursor: (line.status ?? line).cursor};
        if (!line.status) {
          onVerdict(line);
          continue;
        }
        // A status counts from when it was written, however long it then waited to be read.
        const {
          elapsed_ms: elapsed,
          freshness: {age_ms: age},
        } = line.status;
        began = Math.min(began, performance.now() - elapsed);
        if (age !== null) onComplete(began + elapsed - age);
      }
    } catch {
      // With no statuses the chain soon shows as behind, which is what the reader needs to know.
    }
    clearTimeout(timer);
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
}
