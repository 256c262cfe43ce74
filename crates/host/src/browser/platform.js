// What the host asks of the browser. `platform.rs` declares the same.

// A longer timer fires at once.
const TIMER_MS_MAX = 2 ** 31 - 1;
// A page cannot make its peer wait, so it hangs up on one that gets this far ahead.
const UNREAD_BYTES_MAX = 16 << 20;
// The memory that a message of a few bytes takes while it waits.
const SMALL_MESSAGE_BYTES = 256;
const UNSENT_BYTES_MAX = 256 << 10;
// No event says that a socket has room again.
const ROOM_CHECK_MS = 20;

export const monotonicMs = () => performance.timeOrigin + performance.now();

export class Timer {
  /** @type {number | undefined} */
  #timeout;
  /** @type {(value?: unknown) => void} */
  #resolve = () => {};
  ended = new Promise((resolve) => (this.#resolve = resolve));

  /** @param {number} ms */
  constructor(ms) {
    this.#wait(Math.ceil(ms));
  }

  /** @param {number} ms */
  #wait(ms) {
    if (ms > 0) this.#timeout = setTimeout(() => this.#wait(ms - TIMER_MS_MAX), Math.min(ms, TIMER_MS_MAX));
    else this.end();
  }

  end() {
    clearTimeout(this.#timeout);
    this.#resolve();
  }
}

export class Socket {
  #socket;
  /** @type {ArrayBuffer[]} */
  #unread = [];
  #unreadBytes = 0;
  /** @type {(value?: unknown) => void} */
  #wake = () => {};

  /** @param {string} url */
  constructor(url) {
    this.#socket = new WebSocket(url);
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onopen = this.#socket.onclose = () => this.#wake();
    this.#socket.onmessage = ({ data }) => {
      if (!(data instanceof ArrayBuffer) || this.#unreadBytes + data.byteLength > UNREAD_BYTES_MAX) return this.close();
      this.#unreadBytes += data.byteLength + SMALL_MESSAGE_BYTES;
      this.#unread.push(data);
      this.#wake();
    };
  }

  /** @param {() => boolean} isSo */
  async #until(isSo) {
    while (!isSo()) {
      this.#checkAlive();
      await new Promise((resolve) => (this.#wake = resolve));
    }
  }

  #checkAlive() {
    if (this.#socket.readyState > WebSocket.OPEN) throw new Error(`no connection to ${this.#socket.url}`);
  }

  opened() {
    return this.#until(() => this.#socket.readyState === WebSocket.OPEN);
  }

  async receive() {
    await this.#until(() => this.#unread.length > 0);
    const message = /** @type {ArrayBuffer} */ (this.#unread.shift());
    this.#unreadBytes -= message.byteLength + SMALL_MESSAGE_BYTES;
    return new Uint8Array(message);
  }

  /**
   * Queues the bytes at once, and ends when there is room for more.
   * @param {Uint8Array} bytes
   */
  async send(bytes) {
    this.#checkAlive();
    this.#socket.send(bytes);
    while (this.#socket.bufferedAmount > UNSENT_BYTES_MAX) {
      await new Timer(ROOM_CHECK_MS).ended;
      this.#checkAlive();
    }
  }

  close() {
    this.#socket.close();
    this.#wake();
  }
}
