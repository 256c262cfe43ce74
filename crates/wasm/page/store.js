// The device's files, in IndexedDB. Each is encrypted with AES-256-GCM, and bound to its path. The key follows from
// the owner's passphrase. Without one, the browser keeps a key that no script can export.

const FILES = "files";
const SETTINGS = "settings";
const PROTECTION = "protection";
const NONCE_BYTES = 12;
const SALT_BYTES = 16;
const PBKDF2_ITERATIONS = 600_000;
const CIPHER = { name: "AES-GCM", length: 256 };
/** @type {KeyUsage[]} */
const USES = ["encrypt", "decrypt"];

/** @typedef {Uint8Array<ArrayBuffer>} Bytes */
/** @typedef {{nonce: Bytes, ciphertext: ArrayBuffer}} Sealed */
/** @typedef {{key: CryptoKey} | {salt: Bytes, check: Sealed}} Protection */

/** @param {string} text */
const encode = (text) => new TextEncoder().encode(text);

/**
 * @param {CryptoKey} key
 * @param {string} path
 * @param {Bytes} bytes
 * @returns {Promise<Sealed>}
 */
async function seal(key, path, bytes) {
  const nonce = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
  const ciphertext = await crypto.subtle.encrypt({ ...CIPHER, iv: nonce, additionalData: encode(path) }, key, bytes);
  return { nonce, ciphertext };
}

/**
 * @param {CryptoKey} key
 * @param {string} path
 * @param {Sealed} sealed
 */
async function unseal(key, path, { nonce, ciphertext }) {
  const cipher = { ...CIPHER, iv: nonce, additionalData: encode(path) };
  return new Uint8Array(await crypto.subtle.decrypt(cipher, key, ciphertext));
}

/**
 * @param {string} passphrase
 * @param {Bytes} salt
 */
async function derive(passphrase, salt) {
  const secret = await crypto.subtle.importKey("raw", encode(passphrase.normalize("NFKC")), "PBKDF2", false, ["deriveKey"]);
  const method = { name: "PBKDF2", hash: "SHA-256", salt, iterations: PBKDF2_ITERATIONS };
  return crypto.subtle.deriveKey(method, secret, CIPHER, false, USES);
}

/**
 * @template T
 * @param {IDBDatabase} database
 * @param {(files: IDBObjectStore, settings: IDBObjectStore) => IDBRequest<T>} ask
 * @returns {Promise<T>}
 */
function durably(database, ask) {
  return new Promise((resolve, reject) => {
    const transaction = database.transaction([FILES, SETTINGS], "readwrite", { durability: "strict" });
    const request = ask(transaction.objectStore(FILES), transaction.objectStore(SETTINGS));
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(transaction.error);
  });
}

/** The storage before its key is known. Only one tab at a time may have it. */
export class Vault {
  #database;
  #protection;

  /**
   * @param {IDBDatabase} database
   * @param {Protection | undefined} protection
   */
  constructor(database, protection) {
    this.#database = database;
    this.#protection = protection;
  }

  /**
   * @param {string} name
   * @param {() => void} onLoss Is called if the browser clears the storage meanwhile.
   */
  static async open(name, onLoss) {
    /** @type {IDBDatabase} */
    const database = await new Promise((resolve, reject) => {
      const opening = indexedDB.open(name);
      opening.onupgradeneeded = () => [FILES, SETTINGS].forEach((it) => opening.result.createObjectStore(it));
      opening.onsuccess = () => resolve(opening.result);
      opening.onerror = () => reject(opening.error);
    });
    database.onclose = database.onversionchange = onLoss;
    return new Vault(database, await durably(database, (_, settings) => settings.get(PROTECTION)));
  }

  get isNew() {
    return !this.#protection;
  }

  get hasPassphrase() {
    return !!this.#protection && "salt" in this.#protection;
  }

  /** @param {string} passphrase Empty for none. A new vault takes it as its own. */
  async unlock(passphrase) {
    const protection = (this.#protection ??= await this.#protect(passphrase));
    if ("key" in protection) return new Store(this.#database, protection.key);
    const key = await derive(passphrase, protection.salt);
    await unseal(key, PROTECTION, protection.check).catch(() => {
      throw new Error("that is not the passphrase");
    });
    return new Store(this.#database, key);
  }

  /** @param {string} passphrase */
  async #protect(passphrase) {
    const salt = crypto.getRandomValues(new Uint8Array(SALT_BYTES));
    /** @type {Protection} */
    const protection = passphrase
      ? { salt, check: await seal(await derive(passphrase, salt), PROTECTION, new Uint8Array()) }
      : { key: await crypto.subtle.generateKey(CIPHER, false, USES) };
    await durably(this.#database, (_, settings) => settings.add(protection, PROTECTION));
    return protection;
  }

  /** Nothing more is stored, and so no more bids are sent. */
  close() {
    this.#database.close();
  }

  erase() {
    const erasing = durably(this.#database, (files, settings) => {
      settings.clear();
      return files.clear();
    });
    // A file that came later would be under a key that is gone.
    this.close();
    return erasing;
  }
}

/** Whole files by their paths, as `host::browser::Store` wants them. */
export class Store {
  #database;
  #key;
  /** @type {Promise<unknown>} */
  #last = Promise.resolve();

  /**
   * @param {IDBDatabase} database
   * @param {CryptoKey} key
   */
  constructor(database, key) {
    this.#database = database;
    this.#key = key;
  }

  /**
   * A short file is encrypted sooner than a long one, and must not be stored before it.
   * @template T
   * @param {() => Promise<T>} call
   */
  #inTurn(call) {
    const outcome = this.#last.then(call, call);
    this.#last = outcome;
    return outcome;
  }

  /** @param {string} prefix */
  paths(prefix) {
    const range = IDBKeyRange.bound(prefix, `${prefix}\uffff`);
    return this.#inTurn(() => durably(this.#database, (files) => files.getAllKeys(range)));
  }

  /** @param {string} path */
  get(path) {
    return this.#inTurn(async () => {
      const sealed = await durably(this.#database, (files) => files.get(path));
      return sealed && unseal(this.#key, path, sealed);
    });
  }

  /**
   * @param {string} path
   * @param {Uint8Array} lent A view of the module's memory, which holds the bytes only during this call.
   */
  put(path, lent) {
    const bytes = lent.slice();
    return this.#inTurn(async () => {
      const sealed = await seal(this.#key, path, bytes);
      await durably(this.#database, (files) => files.put(sealed, path));
    });
  }

  /**
   * @param {string} first
   * @param {string} last
   */
  delete(first, last) {
    return this.#inTurn(() => durably(this.#database, (files) => files.delete(IDBKeyRange.bound(first, last))));
  }
}
