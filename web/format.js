// Numbers, times and names as the page writes them.

import {now} from './api.js';

/** @typedef {string | number} Time */

const DAY = new Intl.DateTimeFormat([], {dateStyle: 'medium'});
const CLOCK = new Intl.DateTimeFormat([], {timeStyle: 'medium', hourCycle: 'h23'});
const ZONED_CLOCK = new Intl.DateTimeFormat([], {timeStyle: 'long', hourCycle: 'h23'});

/** @type {(time: Time) => string} */
export const clock = (time) => CLOCK.format(new Date(time));

/** With its zone, and with its date unless that is today's.
 * @type {(time: Time) => string} */
export function moment(time) {
  const [day, hour] = [DAY.format(new Date(time)), ZONED_CLOCK.format(new Date(time))];
  return day === DAY.format(now()) ? hour : `${day} ${hour}`;
}

/** @type {(first: Time, last: Time) => string} */
export const stretch = (first, last) =>
  moment(first) === moment(last) ? moment(last) : `${moment(first)} to ${moment(last)}`;

/** @type {(number: number) => string} */
export const count = (number) => number.toLocaleString();

/** @type {(number: number, noun: string) => string} */
export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? '' : 's'}`;

/** Rounds down, so that 100% means all.
 * @type {(share: number) => string} */
export const percent = (share) => `${count(Math.floor(share * 1000) / 10)}%`;

/** For a share that may be tiny.
 * @type {(share: number) => string} */
export const rate = (share) => `${(share * 100).toLocaleString([], {maximumSignificantDigits: 2})}%`;

/** @type {(ip?: string, port?: number) => string} */
const endpoint = (ip = '', port = 0) => (ip.includes(':') ? `[${ip}]:${port}` : `${ip}:${port}`);

/** @type {(connection: Connection) => string | undefined} */
export const connection = ({proto, src_ip, src_port, dest_ip, dest_port, vlan}) =>
  src_ip === undefined
    ? proto
    : `${proto} ${endpoint(src_ip, src_port)} → ${endpoint(dest_ip, dest_port)}${vlan ? ` on VLAN ${vlan.join('.')}` : ''}`;

/** @type {(verdict: Verdict) => boolean} */
export const isPool = ({flow}) => flow.endsWith('-0');

/** @type {(verdict: Verdict) => boolean} */
export const isStray = ({flow}) => flow.endsWith('-1');

/** @type {(verdict: Verdict) => boolean} */
export const isOpenEnded = ({range}) => range[1] === null;

/** @type {(verdict: Verdict) => string} */
export function flowName(verdict) {
  if (isPool(verdict)) return isOpenEnded(verdict) ? 'Any connection' : 'Pooled connections';
  if (isStray(verdict)) return 'Packets outside any block';
  return connection(verdict) ?? verdict.flow;
}
