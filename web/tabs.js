// Counts the browser's other tabs that follow a chain of this gateway. They tell each other only a random number.

const FORGOTTEN_MS = 5000;

const ownName = Math.random();

/** @type {Map<number, number>} */
const heardAt = new Map();

/** @type {BroadcastChannel | undefined} */
let channel;

// A message would cost a page its place in the browser's cache for Back.
addEventListener('pagehide', () => {
  channel?.close();
  channel = undefined;
});

export function announceFollowing() {
  if (!channel) {
    channel = new BroadcastChannel('following');
    channel.onmessage = ({data}) => heardAt.set(data, performance.now());
  }
  channel.postMessage(ownName);
}

export function otherFollowers() {
  for (const [name, at] of heardAt) {
    if (performance.now() - at > FORGOTTEN_MS) heardAt.delete(name);
  }
  return heardAt.size;
}
