import { type Frame, MAX_FRAME_SIZE, type Socket, type SocketListener } from "./socket";

/** Throws if `url` is malformed, or is ws:// on an HTTPS page. */
export function openWebSocket(url: string, protocol: string, listener: SocketListener): Socket {
  const socket = new WebSocket(url, protocol);
  let pendingFrames: Frame[] | undefined = [];
  socket.binaryType = "arraybuffer";
  socket.onopen = () => {
    pendingFrames?.forEach((frame) => socket.send(frame));
    pendingFrames = undefined;
    listener.handleOpen();
  };
  socket.onmessage = ({ data }) => {
    // A text message becomes an empty frame, which the viewer rejects.
    const frame = data instanceof ArrayBuffer ? new Uint8Array(data) : new Uint8Array();
    listener.handleFrame(frame.subarray(0, MAX_FRAME_SIZE));
  };
  socket.onclose = () => listener.handleClose();
  return {
    send: (frame) => (pendingFrames ? pendingFrames.push(frame) : socket.send(frame)),
    close: () => {
      socket.onopen = socket.onmessage = socket.onclose = null;
      socket.close();
    },
  };
}
