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
const FILES = "files";

export const monotonicMs = () => performance.timeOrigin + performance.now();

/** @param {number} ms */
export async function sleep(ms) {
  for (let left = Math.ceil(ms); left > 0; left -= TIMER_MS_MAX) {
    await new Promise((resolve) => setTimeout(resolve, Math.min(left, TIMER_MS_MAX)));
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
      await sleep(ROOM_CHECK_MS);
      this.#checkAlive();
    }
  }

  close() {
    this.#socket.close();
    this.#wake();
  }
}

/**
 * Waits until no other tab has the store, and keeps it until this one closes.
 * @param {string} name
 * @returns {Promise<Store>}
 */
export async function openStore(name) {
  await new Promise((resolve, reject) => {
    navigator.locks.request(name, (lock) => new Promise(() => resolve(lock))).catch(reject);
  });
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open(name);
    opening.onupgradeneeded = () => opening.result.createObjectStore(FILES);
    opening.onsuccess = () => resolve(new Store(opening.result));
    opening.onerror = () => reject(opening.error);
  });
}

// Whole files by their paths. Calls take effect in the order in which they are made.
export class Store {
  #database;

  /** @param {IDBDatabase} database */
  constructor(database) {
    this.#database = database;
  }

  /**
   * @template T
   * @param {(files: IDBObjectStore) => IDBRequest<T>} ask
   * @returns {Promise<T>}
   */
  #durably(ask) {
    return new Promise((resolve, reject) => {
      const transaction = this.#database.transaction(FILES, "readwrite", { durability: "strict" });
      const request = ask(transaction.objectStore(FILES));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
    });
  }

  paths() {
    return this.#durably((files) => files.getAllKeys());
  }

  /** @param {string} path */
  get(path) {
    return this.#durably((files) => files.get(path));
  }

  /**
   * @param {string} path
   * @param {Uint8Array} bytes
   */
  put(path, bytes) {
    // These are a view of the module's memory, which would be stored whole, keys and all.
    return this.#durably((files) => files.put(bytes.slice(), path));
  }

  /**
   * @param {string} first
   * @param {string} last
   */
  remove(first, last) {
    return this.#durably((files) => files.delete(IDBKeyRange.bound(first, last)));
  }
}
