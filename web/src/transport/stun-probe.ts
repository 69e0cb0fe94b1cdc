// Chromium allows a page 500 peer connections, and counts closed ones until it collects garbage. So they are reused.

import type { StartProbe } from "./dial-limiter";

/** A connection keeps the socket of each use until it is closed. */
const MAX_USE_COUNT = 32;
const MAX_IDLE_COUNT = 3;

interface Prober {
  connection: RTCPeerConnection;
  useCount: number;
}

const idleProbers: Prober[] = [];

/** Sends STUN binding requests to the UDP port of `wt://HOST:PORT/KEY`. Unlike a dial, they may fail without a penalty. */
export const startStunProbe: StartProbe = (address, handleAnswer) => {
  const gathering = startGathering(`stun:${address.split("/")[2]}`, handleAnswer);
  // The user may have turned WebRTC off.
  gathering.catch(() => undefined);
  return () => void gathering.then(stopGathering).catch(() => undefined);
};

async function startGathering(urls: string, handleAnswer: () => void): Promise<Prober> {
  const prober = idleProbers.pop() ?? createProber();
  await restartIce(prober.connection, { iceServers: [{ urls }] });
  prober.connection.onicecandidate = ({ candidate }) =>
    candidate?.type === "srflx" && handleAnswer();
  return prober;
}

async function stopGathering({ connection, useCount }: Prober): Promise<void> {
  connection.onicecandidate = null;
  // This leaves it no candidate to gather.
  await restartIce(connection, { iceTransportPolicy: "relay" });
  if (useCount + 1 === MAX_USE_COUNT || idleProbers.length === MAX_IDLE_COUNT) connection.close();
  else idleProbers.push({ connection, useCount: useCount + 1 });
}

async function restartIce(connection: RTCPeerConnection, config: RTCConfiguration): Promise<void> {
  connection.setConfiguration(config);
  await connection.setLocalDescription(await connection.createOffer({ iceRestart: true }));
}

function createProber(): Prober {
  const connection = new RTCPeerConnection();
  // Only a connection with some content gathers candidates.
  connection.createDataChannel("");
  return { connection, useCount: 0 };
}
