// What `../src` gives the page, through the script that wasm-bindgen writes.

import type { Store } from "./store.js";

export default function load(): Promise<unknown>;
export function onPanic(report: (message: string) => void): void;

/** What `Device.account` gives as JSON. */
export interface Account {
  company: string;
  device: string;
  roles: string[];
  /** Null once the registrar has accepted it. */
  application: string | null;
}

export class Draft {
  readonly code: string;
}

export class Device {
  static open(store: Store, cluster: string, deployment: string, urlOf: (address: string) => string | undefined): Promise<Device>;
  account(): string | undefined;
  draft(role: string, name: string, profile: string): Draft;
  apply(draft: Draft): Promise<void>;
  enrol(code: string, name: string, removesOthers: boolean): Promise<void>;
  refresh(): Promise<boolean>;
  agent(role?: string): Promise<Agent>;
}

export class Agent {
  run(): Promise<void>;
  answer(head: string, body: Uint8Array): Promise<[status: number, serial: number, text: string]>;
}
