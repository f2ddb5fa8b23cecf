export const clock = (time) => new Date(time).toLocaleTimeString([], {hourCycle: 'h23'});
export const day = (time) => new Date(time).toLocaleDateString([], {dateStyle: 'medium'});

// A time of day alone would pass for today's.
export const moment = (time) => (day(time) === day(Date.now()) ? clock(time) : `${day(time)} ${clock(time)}`);

export const count = (number) => number.toLocaleString();
export const shorten = (text, most) => (text.length > most ? `${text.slice(0, most - 1)}…` : text);

// Rounds down, so that 100% means all.
export const percent = (share) => (share === null ? '–' : `${Math.floor(share * 1000) / 10}%`);

export function connection({proto, src_ip, src_port, dest_ip, dest_port}) {
  const end = (ip, port) => (ip.includes(':') ? `[${ip}]:${port}` : `${ip}:${port}`);
  return src_ip === undefined ? proto : `${proto} ${end(src_ip, src_port)} → ${end(dest_ip, dest_port)}`;
}

export function flowName(verdict) {
  if (verdict.flow.endsWith('-0')) return 'Pooled connections';
  if (verdict.flow.endsWith('-1')) return 'Strays, in no block';
  return connection(verdict) ?? verdict.flow;
}

export const finding = (found) =>
  `${found.kind} of ${count(found.packets)} at ${found.where}: ${connection(found) ?? 'other connections'}`;

export const reason = (verdict) =>
  `${verdict.reason.replaceAll('_', ' ')}${verdict.where ? ` at ${verdict.where}` : ''}, contents ${verdict.contents}`;
