// What findings and reasons mean to a tenant, and what to do about them: docs/reference/verdicts.md.

import {html} from './dom.js';
import {connection, counted, isStray, percent, rate} from './format.js';

// A chain that loses this share of its packets has more than a network's ordinary loss.
export const HEAVY_DROP_RATE = 0.001;

/** @type {Record<Kind, string>} */
export const DONE = {drop: 'dropped', modify: 'altered', inject: 'injected', reroute: 'rerouted'};

/** @type {Record<Outcome, Tone>} */
export const TONES = {clean: 'good', tampered: 'bad', unverifiable: 'warn'};

/** @type {(name: string) => string} */
const stop = (name) => name.replace(/^tagger(?=\[|$)/, 'the entry').replace(/^exit(?=\[|$)/, 'the exit');

/** Whether a reroute there may be of a packet that reached the function against its selector.
 * @type {(where: string, settings?: Chain) => boolean} */
const maySelect = (where, settings) => !settings || settings.functions.some(({name, select}) => name === where && select);

/** @type {(found: {kind: Kind, where: string, congestion?: boolean}, settings?: Chain) => string} */
function deed({kind, where, congestion}, settings) {
  if (kind === 'reroute')
    return `sent around ${where.replaceAll(',', ' and ')}${maySelect(where, settings) ? ', or to it against a selector' : ''}`;
  const ends = where.split('>').map(stop);
  const done = kind === 'drop' && !congestion ? 'dropped or late' : DONE[kind];
  return `${done} ${ends.length === 2 ? `between ${ends.join(' and ')}` : `inside ${where}`}`;
}

/** @type {(found: Finding, readings: string[]) => string} */
const findingWith = (found, readings) =>
  `${counted(found.packets + (found.sequels ?? 0), 'packet')} ${deed(found, found.settings)}` +
  (found.congestion ? ' by congestion' : '') +
  (found.switched ? ', perhaps by the switch in its own job' : '') +
  (found.sequels ? ` (${found.sequels} perhaps part of a deed already told)` : '') +
  (readings.length > 0 ? `, or perhaps ${readings.join(', or ')}` : '') +
  (found.explained_by ? `, which allowing ${found.explained_by.join(' and ')} would explain` : '');

/** @type {(found: Finding) => string[]} */
const otherReadings = ({or = [], settings}) => or.map((other) => deed(other, settings));

/** @type {(found: Finding) => string} */
export const findingInFull = (found) => findingWith(found, otherReadings(found));

/** Short enough for a headline.
 * @type {(found: Finding) => string} */
export function finding(found) {
  const readings = otherReadings(found);
  return findingWith(found, readings.length > 1 ? [`one of ${readings.length} other readings`] : readings);
}

/** @type {(found: Finding) => string} */
export const victim = (found) => connection(found) ?? 'connection not named';

/** Sums findings of one kind and place, whatever their connection.
 * @type {(findings: Finding[]) => Finding[]} */
export const summed = (findings) =>
  [...Map.groupBy(findings, (found) => JSON.stringify([found.kind, found.where, found.or, found.congestion, found.switched, found.explained_by])).values()].map(
    (same) => ({
      ...same[0],
      settings: same.every(({settings}) => settings) ? same[0].settings : undefined,
      packets: same.reduce((sum, {packets}) => sum + packets, 0),
      sequels: same.reduce((sum, {sequels}) => sum + (sequels ?? 0), 0),
    }),
  );

const REPORT = 'Send this page’s link to your provider, and ask for the cause.';

/** @type {Record<Kind, [string, string]>} */
const KINDS = {
  modify: [
    'What arrived was not what you sent, and the chain’s settings allow no such change there.',
    `Treat that data as untrusted, unless TLS or the like protects it. ${REPORT} If a function is meant to rewrite packets, ask for that permission to be set.`,
  ],
  inject: [
    'Packets that you never sent, or extra copies of yours, appeared inside the chain.',
    `Look in the receiver’s logs for requests or resets that you did not send. ${REPORT}`,
  ],
  reroute: [
    'These packets turned up beyond a function without coming out of it. Either it never saw them, or it had blocked them.',
    `Assume that they went through unfiltered, and check the hosts that received them. ${REPORT}`,
  ],
  drop: [
    'These packets went in there and did not come out in time, and no function’s policy explains it. They were lost, or held past a limit of 0.4 to 3 s, as when they wait for an answer to ARP. ChainWitness cannot tell the motive.',
    'Any network loses a few packets. If the loss is over 0.1% of the chain’s, or keeps hitting one connection, send this page’s link to your provider, and ask for the cause.',
  ],
};

const AGAINST_A_SELECTOR = [
  'Either these packets reached a function whose selector excludes them, or they turned up beyond one that should have had them, without coming out of it.',
  `Compare their connection with the function’s selector of that time. If it should have had them, assume that they went through unfiltered. ${REPORT}`,
];

const SWITCHED = {
  meaning:
    'A switch drops whole connections, as for a security group, copies packets while a guest migrates, and takes frames where their sender has addressed them. These look like that, but nothing proves why it happened.',
  action: 'If that traffic should have passed, check your security groups and the sender, and then ask your provider.',
};

const CONGESTION = {
  meaning: 'A queue that your provider has declared on that link counted at least as many losses at that time.',
  action: 'If it keeps happening, send less or ask for more capacity.',
};

/** The sums of the gravest kind, with its worst place first.
 * @type {(findings: Finding[]) => Finding[]} */
function gravest(findings) {
  const order = Object.keys(KINDS);
  const sums = summed(findings).sort(
    (a, b) =>
      order.indexOf(a.kind) - order.indexOf(b.kind) ||
      Number(!!(a.congestion || a.switched)) - Number(!!(b.congestion || b.switched)) ||
      b.packets - a.packets,
  );
  return sums.filter(({kind}) => kind === sums[0].kind);
}

/** `dropRate` is the chain's, where it is known.
 * @type {(findings: Finding[], dropRate?: number) => Advice} */
export function aboutFindings(findings, dropRate) {
  const places = gravest(findings);
  const [worst, title] = [places[0], places.map(finding).join('; ')];
  if (worst.congestion) return {tone: 'plain', title, ...CONGESTION};
  if (worst.switched) return {tone: 'plain', title, ...SWITCHED};
  const maybeSelected = worst.kind === 'reroute' && places.some(({where, settings}) => maySelect(where, settings));
  const [likeliest, action] = maybeSelected ? AGAINST_A_SELECTOR : KINDS[worst.kind];
  const meaning =
    places.some(({or}) => or?.length) ? `The evidence allows more than one reading. The likeliest: ${likeliest}` : likeliest;
  /** @type {Advice} */
  const advice = {tone: 'bad', title, meaning, action};
  if (worst.kind !== 'drop' || dropRate === undefined) return advice;
  advice.meaning += ` Averaged over one to two minutes, the chain lost ${rate(dropRate)} of its packets.`;
  return dropRate < HEAVY_DROP_RATE ? {...advice, tone: 'warn'} : advice;
}

/** Advice for each kind that was found, the gravest first.
 * @type {(findings: Finding[], dropRate?: number) => Advice[]} */
export const aboutEachKind = (findings, dropRate) =>
  Object.keys(KINDS)
    .map((kind) => findings.filter((found) => found.kind === kind))
    .filter((ofKind) => ofKind.length > 0)
    .map((ofKind) => aboutFindings(ofKind, dropRate));

const IF_REPEATED =
  'Nothing, if it is brief and rare. If it keeps happening, send this page’s link to your provider.';

/** Each has a title, what happened and what to do.
 * @type {Record<string, [string, string, string] | undefined>} */
const REASONS = {
  too_few_carriers: [
    'Too quiet to confirm',
    'The proof travels in the timing of the packets that follow, and too few followed.',
    'Nothing. This is normal on a quiet chain and just before a pause. Steady traffic of 25 packets a second is usually enough, and a path with much jitter needs more.',
  ],
  timing_noise: [
    'Timing was disturbed',
    'Enough packets followed to carry the proof, but their timing did not confirm it. Congestion, a stall or deliberate jamming can cause that.',
    'Nothing, if it is brief. If it lasts, ask your provider what delays this chain, and whether to raise its max_delay.',
  ],
  no_evidence: [
    'Evidence was missing',
    'The records needed to check these packets could no longer be had, or a finding in another block may be about one of them.',
    IF_REPEATED,
  ],
  unchecked_change: [
    'A change could not be checked',
    'A function or a router may have changed or answered a packet, and ChainWitness cannot tell whether it was allowed to.',
    IF_REPEATED,
  ],
  tap_overflow: [
    'A checkpoint was overloaded',
    'ChainWitness’s own checkpoint lost packets, or let some pass unrecorded, so a difference there accuses no one.',
    IF_REPEATED,
  ],
  tap_blind: [
    'A checkpoint was not recording',
    'ChainWitness’s own checkpoint has no sure record of this time. That happens when it starts or is down, when the chain’s key or settings change, when it or its verifier runs out of room, and when traffic gets past it unseen.',
    IF_REPEATED,
  ],
  tagger_restarted: [
    'The entry restarted',
    'The checkpoint at the chain’s entry restarted, and lost its record of the last packets.',
    IF_REPEATED,
  ],
  settings_changed: [
    'Settings changed',
    'Packets that were under way when the chain’s settings changed could not be checked.',
    'Nothing, if you expected the change.',
  ],
  late_or_injected: [
    'Late or injected packets',
    'Extra packets arrived at that time, on this connection or another. They may be late ones of yours, or forged.',
    IF_REPEATED,
  ],
  chain_removed: [
    'The chain was removed',
    'Its checkpoints never handed in their last records.',
    'Nothing, if you expected the removal.',
  ],
  identical_copies: [
    'Identical packets',
    'These packets have exact twins in other blocks, and the evidence cannot say which copy was which.',
    'Look for a tampered block at the same time: if there is one, its finding may belong here.',
  ],
  function_silent: [
    'A function let nothing out',
    'It dropped everything, or was stalled.',
    'If you did not mean to block this traffic, check the function’s rules and health.',
  ],
  misaddressed: [
    'Frames were misaddressed',
    'A sender addressed frames to nobody of the chain, or broadcast them, so the switch may rightly have dropped them or flooded them past a function.',
    'If it keeps happening, check the sender’s routes and neighbours, and send this page’s link to your provider.',
  ],
  verdicts_lost: [
    'Verdicts were lost',
    'The provider restored its records from a backup, which lacks this time.',
    'Ask your provider about the outage. Copies that you saved earlier still hold.',
  ],
};

/** `too_few_carriers` has these causes too.
 * @type {Record<'ownPackets' | 'noDelay' | 'unknown', [string, string, string]>} */
const NO_CARRIERS = {
  ownPackets: ['A function’s own packets', 'A function sent these, as its settings allow. No proof covers such packets.', 'Nothing.'],
  noDelay: [
    'Settings let no packet carry the proof',
    'The proof travels in slight delays of packets. This chain has carries = "none", so none of its own are delayed, and no other chain’s carried it.',
    'Nothing, if that is meant. To have these blocks confirmed, ask your provider to change that setting.',
  ],
  unknown: [
    'Too few packets carried the proof',
    'The proof travels in slight delays of the packets that follow. Too few followed, or the chain’s settings of that time let none be delayed.',
    'Nothing. If it lasts under steady traffic, ask your provider about the chain’s setting “carries”.',
  ],
};

/** @type {(about: Verdict | Incident) => [string, string, string]} */
function wordsForReason(about) {
  const {reason = '', settings} = about;
  if (reason === 'too_few_carriers') {
    if ('block' in about && isStray(about)) return NO_CARRIERS.ownPackets;
    if (!settings) return NO_CARRIERS.unknown;
    if (settings.carries === 'none') return NO_CARRIERS.noDelay;
  }
  return REASONS[reason] ?? [reason.replaceAll('_', ' '), '', IF_REPEATED];
}

/** @type {(about: Verdict | Incident) => Advice} */
export function aboutReason(about) {
  const {reason, where, contents} = about;
  const [title, cause, action] = wordsForReason(about);
  const intact = contents === 'intact';
  const checked = intact
    ? 'The checkpoints’ records were still compared, and show no difference but what the settings allow.'
    : 'This is no finding of tampering, but it cannot be ruled out.';
  return {
    tone: intact && reason === 'too_few_carriers' ? 'plain' : 'warn',
    title: where ? `${title} (at ${stop(where)})` : title,
    meaning: `${cause} ${checked}`,
    action,
  };
}

/** Which functions saw a clean block's packets, which are named `them`.
 * @type {(them: string, settings?: Chain) => string} */
function whoSaw(them, settings) {
  if (!settings) return `The functions saw ${them} as far as the chain’s settings of that time sent them there.`;
  const exceptions = settings.functions.flatMap(({name, select, directions}) => {
    const way = directions?.length === 1 && (settings.entry?.directions?.length ?? 1) > 1 && directions[0];
    return [
      select && `${name} did not see any that are outside its selector, “${select.join('” or “')}”`,
      way && `${name} saw only those that went ${way}`,
    ].filter(Boolean);
  });
  return exceptions.length === 0
    ? `Every function saw ${them}.`
    : `Each function saw ${them} only as far as its settings ask: ${exceptions.join('; ')}.`;
}

/** @type {(verdict: Verdict) => Advice} */
export function aboutVerdict(verdict) {
  if (verdict.verdict === 'tampered') return aboutFindings(verdict.findings);
  if (verdict.verdict === 'unverifiable') return aboutReason(verdict);
  const {packets, policy_drops: blocked, dropped_by: by = 'a function', settings} = verdict;
  if (packets > 0 && blocked >= packets) {
    const meaning = `None of these packets left the chain: all were dropped, most or all by ${by}, as its settings allow.`;
    return {tone: 'plain', title: 'Blocked by policy', meaning, action: `If you did not mean to block them, check the rules of ${by}.`};
  }
  const seen = blocked > 0 ? `${counted(blocked, 'packet')} of these went no further than a function that may drop. ${whoSaw('the rest', settings)}` : whoSaw('these packets', settings);
  return {
    tone: 'good',
    title: blocked > 0 ? 'Untouched, but partly blocked by policy' : 'Untouched',
    meaning: `${seen} A proof carried in the timing of later packets shows that they left the chain as they came, but for what its settings allow.`,
    action: 'Nothing.',
  };
}

/** @type {(incident: Incident) => Advice} */
export function aboutIncident(incident) {
  if (incident.findings?.length) return aboutFindings(incident.findings, incident.chain_drop_rate);
  if (incident.suspect) {
    const {title, meaning} = aboutReason(incident);
    return {
      tone: 'warn',
      title,
      meaning: `${meaning} Some packets were missing or extra then, beyond what that explains. This is not proof of tampering.`,
      action: 'Save the evidence, and tell your provider.',
    };
  }
  if (incident.type === 'coverage_lost') return aboutReason(incident);
  if (incident.type === 'blackout') {
    return {
      tone: 'bad',
      title: `${incident.where} dropped everything`,
      meaning: `It may drop packets, so this is not tampering. But it had been passing traffic, and then passed none of ${counted(incident.packets ?? 0, 'packet')}.`,
      action: `If you did not mean to block it all, check the rules and the health of ${incident.where}.`,
    };
  }
  if (incident.type === 'all_blocked') {
    return {
      tone: 'warn',
      title: `${incident.where} blocked everything that came`,
      meaning: `It passed none of ${counted(incident.packets ?? 0, 'packet')}. No service that had lately passed was seen among them, so this may have been a scan, or a fault of the function.`,
      action: `If your own traffic failed then, check the rules and the health of ${incident.where}.`,
    };
  }
  if (incident.type === 'stalled') {
    return {
      tone: 'warn',
      title: 'Verdicts stopped coming',
      meaning: 'Nobody was told what happened to packets from then on. Verdicts for that time may come late, or say that it was not checked.',
      action: 'If the chain is still behind, tell your provider.',
    };
  }
  return {tone: 'plain', title: incident.change ?? incident.summary, meaning: '', action: ''};
}

/** Where time was missed, coverage is an estimate. This gives what is known.
 * @type {(counts: Coverage) => string} */
export function bothShares({packets, packet_coverage: ofPackets, watched, not_yet_known: pending}) {
  if (watched === 1 || (watched === undefined && packets === 0)) return '';
  const time = watched === undefined ? 'it is unknown how much of the time was watched' : `only ${percent(watched)} of the time was watched`;
  const known = packets > 0 ? `Of those that were counted it is ${percent(ofPackets ?? 0)}, but ${time}.` : `There may have been some, since ${time}.`;
  return pending ? `${known} ${percent(pending)} of the time has no verdicts yet, and does not count as watched.` : known;
}

/** For a time in which packets were counted.
 * @type {(counts: Coverage) => string} */
export function checkedInFull({coverage, packets, watched = 1}) {
  if (coverage === null) return 'It is unknown what share of the packets was checked in full';
  return watched < 1
    ? `An estimated ${percent(coverage)} of the packets were checked in full`
    : `${percent(coverage)} of ${counted(packets, 'packet')} were checked in full`;
}

const BRIEF_MS = 5000;

/** Lost coverage that is worth a warning though the records show no difference, as when the timing is jammed.
 * @type {(incident: Incident) => boolean} */
export const isLastingDoubt = (incident) =>
  incident.type === 'coverage_lost' &&
  aboutReason(incident).tone === 'warn' &&
  Date.parse(incident.last_time) - Date.parse(incident.first_time) > BRIEF_MS;

/** @type {(advice: Advice, detail?: Child) => HTMLElement} */
export const adviceBox = ({tone, title, meaning, action}, detail) =>
  html(
    'div',
    {class: `advice ${tone}`},
    html('h2', {}, title),
    detail,
    meaning && html('p', {}, meaning),
    action && html('p', {}, html('strong', {}, 'What to do: '), action),
  );
