// Reads what a user types to find a connection, such as "udp 192.0.2.7:16384 > 198.51.100.9:53".

/** @typedef {{query: Query, oneEnd: boolean}} Wanted */

const PROTOCOLS = /^(tcp|udp|icmp|ipv6-icmp|igmp|gre|esp|ah|sctp)$/i;

/** One spelling for each IPv6 address.
 * @type {(ip: string) => string} */
const canonical = (ip) =>
  ip.includes(':') && URL.canParse(`http://[${ip}]`) ? new URL(`http://[${ip}]`).hostname.slice(1, -1) : ip;

/** @typedef {{ip?: string, port?: number, joined?: boolean, side?: 'src' | 'dest'}} End */

/** @type {(word: string) => End} */
function readEndpoint(word) {
  const ipv6 =
    /^\[(?<ip>[\da-f:.]+)\](:(?<port>\d+))?$/i.exec(word) ?? /^(?<ip>[\da-f.]*(:[\da-f.]*){2,})$/i.exec(word);
  const parts = ipv6 ?? /^(?<ip>\d+(\.\d+){3})(:(?<port>\d+))?$/.exec(word) ?? /^:?(?<port>\d+)$/.exec(word);
  if (!parts?.groups) throw new Error(`“${word}” is not an address, a port or a protocol`);
  const {ip, port} = parts.groups;
  return {ip: ip && canonical(ip), port: port === undefined ? undefined : Number(port), joined: !!ip && !!port};
}

/** @type {Record<string, End['side']>} */
const SIDES = {from: 'src', to: 'dest', '>': 'dest', '->': 'dest', '→': 'dest'};

/** An address and a port that stand together are one end, unless a word like "to" parts them.
 * @type {(words: string[]) => End[]} */
function readEnds(words) {
  /** @type {End[]} */
  const ends = [];
  for (const word of words) {
    const side = Object.hasOwn(SIDES, word.toLowerCase()) ? SIDES[word.toLowerCase()] : undefined;
    const {ip, port, joined} = side ? /** @type {End} */ ({}) : readEndpoint(word);
    const last = ends.at(-1);
    const fits = last && !side && !(ip && last.ip) && (port === undefined || last.port === undefined);
    if (fits) Object.assign(last, {ip: last.ip ?? ip, port: last.port ?? port, joined});
    else ends.push({ip, port, joined, side});
  }
  if (ends.some(({ip, port}) => !ip && port === undefined))
    throw new Error('“from” and “to” need an address or a port after them');
  return ends;
}

/** Gives the API's parameters. An end with no "from" or "to" may be either, but beside another it is the side that is left.
 * @type {(text: string) => Wanted} */
export function parseSearch(text) {
  // The page names a rarer protocol by its number, before the two ends. The API searches every VLAN.
  const [, number, rest] = /^\s*(?:(\d+)\s+(?=\S+:\d+\s*(?:-?>|→)))?(.*?)(?:\s+on vlan [\d.]+)?\s*$/is.exec(text) ?? [];
  const words = rest.replaceAll(/-?>|→/g, ' $& ').split(/(?:\s|,|\bport\b)+/i).filter(Boolean);
  const protocols = words.filter((word) => PROTOCOLS.test(word)).concat(number ?? []);
  const ends = readEnds(words.filter((word) => !PROTOCOLS.test(word)));
  if (ends.length > 2 || protocols.length > 1) throw new Error('give at most two addresses and one protocol');
  const [a, b] = ends;
  // In "port 53 from 192.0.2.7" the port may be that address's or the other's.
  const loosePort = b && !a.side && !a.ip && b.side && b.port === undefined;
  if (b && !loosePort) {
    a.side ??= b.side === 'src' ? 'dest' : 'src';
    b.side ??= a.side === 'src' ? 'dest' : 'src';
    if (a.side === b.side) throw new Error('give one “from” and one “to” at most');
  }
  const named = ends.flatMap(({side, ip, port}) =>
    Object.entries({ip, port}).map(([name, value]) => [side ? `${side}_${name}` : name, value]),
  );
  const all = [...named, ['proto', protocols[0]?.toUpperCase()]];
  const oneEnd = ends.length === 1 && !a.side && !!a.joined;
  return {query: Object.fromEntries(all.filter(([, value]) => value !== undefined)), oneEnd};
}

/** Says how a search was read.
 * @type {(wanted: Wanted) => string} */
export function describeSearch({query, oneEnd}) {
  /** @type {(prefix: string) => string} */
  const end = (prefix) =>
    [query[`${prefix}ip`], `${prefix}port` in query && `port ${query[`${prefix}port`]}`]
      .filter(Boolean)
      .join(prefix || oneEnd ? ' ' : ' and ');
  const parts = [end('src_') && `from ${end('src_')}`, end('dest_') && `to ${end('dest_')}`, end('') && `with ${end('')} at either end`];
  return [`Looking for ${query.proto ?? 'any'} traffic`, ...parts].filter(Boolean).join(' ') + '.';
}

const WITH_PORTS = /^(tcp|udp|sctp)$/i;
const EXTENSIONS = /^(0|43|44|60)$/;

/** An IPv6 fragment may be named by the header that follows its own.
 * @type {(connection: Connection) => boolean} */
const hidesProtocol = ({src_ip = '', proto = ''}) => src_ip.includes(':') && EXTENSIONS.test(proto);

/** IP fragments are named with no ports, so they may have any.
 * @type {(connection: Connection) => boolean} */
export const hidesPorts = (connection) =>
  hidesProtocol(connection) ||
  (WITH_PORTS.test(connection.proto ?? '') && connection.src_port === 0 && connection.dest_port === 0);

/** The gateway's test, but that takes `ip` and `port` from either end, and "address:port" means one.
 * @type {(wanted: Wanted, connection: Connection) => boolean} */
export function matches({query, oneEnd}, connection) {
  const {src_ip = '', dest_ip = '', src_port, dest_port, proto} = connection;
  const anyPort = hidesPorts(connection);
  /** @type {(ip: string, port?: number) => boolean} */
  const isEnd = (ip, port) => canonical(ip) === query.ip && port === query.port;
  if (oneEnd && !anyPort && !isEnd(src_ip, src_port) && !isEnd(dest_ip, dest_port)) return false;
  /** @type {Record<string, unknown[]>} */
  const values = {
    src_ip: [canonical(src_ip)],
    dest_ip: [canonical(dest_ip)],
    ip: [canonical(src_ip), canonical(dest_ip)],
    src_port: [src_port],
    dest_port: [dest_port],
    port: [src_port, dest_port],
    proto: [proto?.toUpperCase()],
  };
  /** @type {(name: string) => boolean} */
  const isHidden = (name) => (name === 'proto' ? hidesProtocol(connection) : anyPort && name.endsWith('port'));
  return Object.entries(query).every(([name, value]) => isHidden(name) || values[name].includes(value));
}
