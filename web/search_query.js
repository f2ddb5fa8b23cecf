// Reads what a user types to find a connection, such as "udp 192.0.2.7:16384 > 198.51.100.9:53".

/** @typedef {{query: Query, oneEnd: boolean}} Wanted */

const PROTOCOLS = /^(tcp|udp|icmp|ipv6-icmp|igmp|gre|esp|ah|sctp)$/i;

/** One spelling for each IPv6 address.
 * @type {(ip: string) => string} */
const canonical = (ip) =>
  ip.includes(':') && URL.canParse(`http://[${ip}]`) ? new URL(`http://[${ip}]`).hostname.slice(1, -1) : ip;

/** @type {(word: string) => {ip?: string, port?: number, joined: boolean}} */
function readEndpoint(word) {
  const ipv6 =
    /^\[(?<ip>[\da-f:.]+)\](:(?<port>\d+))?$/i.exec(word) ?? /^(?<ip>[\da-f.]*(:[\da-f.]*){2,})$/i.exec(word);
  const parts = ipv6 ?? /^(?<ip>\d+(\.\d+){3})(:(?<port>\d+))?$/.exec(word) ?? /^:?(?<port>\d+)$/.exec(word);
  if (!parts?.groups) throw new Error(`“${word}” is not an address, a port or a protocol`);
  const {ip, port} = parts.groups;
  return {ip: ip && canonical(ip), port: port === undefined ? undefined : Number(port), joined: !!ip && !!port};
}

/** Gives the API's parameters. One endpoint may be at either end; of two, the first is the source.
 * @type {(text: string) => Wanted} */
export function parseSearch(text) {
  const words = text.split(/(?:\s|,|-?>|→|\bport\b|\bfrom\b|\bto\b)+/i).filter(Boolean);
  const protocols = words.filter((word) => PROTOCOLS.test(word));
  /** @type {{ip?: string, port?: number, joined?: boolean}[]} */
  const ends = [];
  for (const end of words.filter((word) => !PROTOCOLS.test(word)).map(readEndpoint)) {
    const last = ends.at(-1);
    if (last && !end.ip && last.port === undefined) last.port = end.port;
    else ends.push(end);
  }
  if (ends.length > 2 || protocols.length > 1) throw new Error('give at most two addresses and one protocol');
  const [a = {}, b] = ends;
  const named = b ? {src_ip: a.ip, src_port: a.port, dest_ip: b.ip, dest_port: b.port} : {ip: a.ip, port: a.port};
  const all = Object.entries({...named, proto: protocols[0]?.toUpperCase()});
  return {query: Object.fromEntries(all.filter(([, value]) => value !== undefined)), oneEnd: !b && !!a.joined};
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
