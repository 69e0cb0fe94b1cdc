export type Frame = Uint8Array<ArrayBuffer>;

/** A connection to a relay. */
export interface Socket {
  /** Frames that are sent before the socket is open are queued. */
  send(frame: Frame): void;
  /** No event follows. */
  close(): void;
}

/** No method is called while the socket is being created. */
export interface SocketListener {
  handleOpen(): void;
  handleFrame(frame: Frame): void;
  /** The connection has ended or could not be opened. */
  handleClose(): void;
}

/** Above the frame limit. A longer frame is truncated, so that it cannot exhaust the memory. */
export const MAX_FRAME_SIZE = 1 << 20;
